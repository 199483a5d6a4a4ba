package io.snaproll.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class FailureLogTest {
  @Test
  void countsTheFailuresOfAllJobsAlthoughItLogsFew() {
    try (SystemEnvironment environment = new SystemEnvironment(_ -> {})) {
      FailureLog checkpoints = new FailureLog(environment);
      checkpoints.report("checkpoint shard 1", new IOException("injected"));
      checkpoints.report("checkpoint shard 2", new IOException("injected"));
      new FailureLog(environment).report("write the change log", new IOException("injected"));

      assertThat(environment.getJobFailureCount()).isEqualTo(3);
    }
  }
}
