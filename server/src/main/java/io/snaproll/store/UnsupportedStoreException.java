package io.snaproll.store;

import java.io.IOException;

/** The store accepted a conditional write that it had to refuse, so it cannot hold a lake. */
public final class UnsupportedStoreException extends IOException {
  UnsupportedStoreException(String message) {
    super(message);
  }
}
