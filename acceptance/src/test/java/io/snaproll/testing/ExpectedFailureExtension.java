package io.snaproll.testing;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Inverts the result of a test that has {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context) {
    requireFailure(invocation, method.getExecutable().getAnnotation(ExpectedFailure.class).value());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context) {
    interceptTestMethod(invocation, method, context);
  }

  static void requireFailure(Invocation<Void> invocation, String expression) {
    try {
      invocation.proceed();
    } catch (TestAbortedException e) {
      throw e;
    } catch (Throwable failure) {
      Pattern pattern = Pattern.compile(expression, Pattern.DOTALL);
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (pattern.matcher(cause.toString()).find()) {
          return;
        }
      }
      throw new AssertionError("the failure does not match expression=" + expression, failure);
    }
    throw new AssertionError(
        "the test passed; remove @ExpectedFailure and its entry in docs/known-issues.md");
  }
}
