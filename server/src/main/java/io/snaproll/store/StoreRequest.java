package io.snaproll.store;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A blocking request to a store. */
interface StoreRequest<T extends @Nullable Object> {
  T send() throws IOException;
}
