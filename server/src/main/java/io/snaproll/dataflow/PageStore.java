package io.snaproll.dataflow;

import java.io.IOException;
import java.util.List;

/**
 * The state of one operator bucket: a map of byte strings, in which an absent key has the empty
 * value. Each key starts with the id of its arrangement, as a variable-length integer.
 */
public interface PageStore {
  /** Returns the value of each of {@code keys}. Their disk reads overlap. */
  List<byte[]> getAll(List<byte[]> keys) throws IOException;

  void put(byte[] key, byte[] value);

  /** Returns the mean size that pages should have. It is part of the lake format. */
  int pageBytes();
}
