package io.snaproll.runtime;

/** The time and memory that a computation may use. Its methods throw the refusal that ends it. */
public interface WorkLimits {
  /** For work whose size is bounded in advance, such as a point query. */
  WorkLimits NONE =
      new WorkLimits() {
        @Override
        public void checkActive() {}

        @Override
        public void checkActivePeriodically() {}

        @Override
        public void reserve(long byteCount) {}

        @Override
        public void release(long byteCount) {}

        @Override
        public long getMaxBytes() {
          return Long.MAX_VALUE;
        }
      };

  /** Throws if the work is cancelled or out of time. Call it every few milliseconds at least. */
  void checkActive();

  /** Like {@link #checkActive}, but cheap enough for each row, because most calls do nothing. */
  void checkActivePeriodically();

  /** Accounts for memory that is about to be allocated, until it is released or the work ends. */
  void reserve(long byteCount);

  void release(long byteCount);

  /** Returns the most that the work could reserve on an otherwise idle node. */
  long getMaxBytes();
}
