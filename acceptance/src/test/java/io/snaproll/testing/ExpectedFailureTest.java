package io.snaproll.testing;

import static io.snaproll.testing.ExpectedFailureExtension.requireFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  @Test
  @ExpectedFailure("expected: 2.*but was: 1")
  void acceptsMatchingFailure() {
    assertThat(Integer.parseInt("1")).isEqualTo(2);
  }

  @Test
  void rejectsSuccessAndOtherFailures() {
    assertThatThrownBy(() -> requireFailure(() -> null, "total")).hasMessageContaining("passed");
    assertThatThrownBy(() -> requireFailure(() -> fail("timeout"), "total"))
        .hasMessageContaining("does not match");
    assertThatThrownBy(() -> requireFailure(() -> abort("total"), "total"))
        .isInstanceOf(TestAbortedException.class);
  }
}
