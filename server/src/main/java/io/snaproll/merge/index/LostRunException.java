package io.snaproll.merge.index;

import java.io.IOException;

/**
 * The lake no longer has the missing blocks of a partial run. The index must be opened again, and
 * then ends before that run.
 */
public final class LostRunException extends IOException {
  LostRunException(String message) {
    super(message);
  }
}
