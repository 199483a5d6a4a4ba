package io.snaproll.schema;

import com.google.common.base.Throwables;
import io.snaproll.schema.syntax.SyntaxException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * Runs the recursive parser and compiler on a stack of their own, so that the result depends
 * neither on the caller's stack nor on what the JIT compiler has done. Release 1 had no {@link
 * DdlLimits}, and stored whatever fitted into 1 MiB of compiled frames.
 */
final class CompilerThread {
  private static final long STACK_BYTES = 64L << 20;

  private CompilerThread() {}

  static <T> T runCompiler(Supplier<T> compiler) {
    Thread.Builder thread =
        Thread.ofPlatform().name("ddl-compiler").daemon().stackSize(STACK_BYTES);
    try {
      return CompletableFuture.supplyAsync(compiler, thread::start).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof StackOverflowError) {
        throw new SchemaException("a statement nests unsupported syntax too deeply");
      }
      if (e.getCause() instanceof SyntaxException error) {
        throw DdlReader.convertError(error);
      }
      Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
      throw e;
    }
  }
}
