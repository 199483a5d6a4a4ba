package io.snaproll.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks the test of a known issue. The build fails if the test passes, or fails for another reason.
 * The tests of {@code server} compile this package too.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** A regular expression that occurs in the failure or a cause; a dot also matches a line end. */
  String value();
}
