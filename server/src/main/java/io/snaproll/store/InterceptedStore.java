package io.snaproll.store;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs an interceptor before each operation of another store, to inject delays or failures. Series
 * and markers are seen as the reads, writes and listings that make them up, so the other store must
 * not be in S3, which has its own way to do those.
 */
public record InterceptedStore(ObjectStore delegate, Interceptor interceptor)
    implements ObjectStore {

  /** Called with the name of the {@link ObjectStore} method and its key or prefix. */
  public interface Interceptor {
    void intercept(String operation, String key) throws IOException;
  }

  @Override
  public void put(String key, byte[] content) throws IOException {
    interceptor.intercept("put", key);
    delegate.put(key, content);
  }

  /** Intercepts after the write, so that a delay stands for the wait for its response. */
  @Override
  public void put(String key, byte[] content, Runnable onRouted) throws IOException {
    delegate.put(key, content, onRouted);
    interceptor.intercept("put", key);
  }

  @Override
  public void putFile(String key, Path source) throws IOException {
    interceptor.intercept("putFile", key);
    delegate.putFile(key, source);
  }

  @Override
  public void putParts(String key, PartSource source) throws IOException {
    interceptor.intercept("putParts", key);
    delegate.putParts(key, source);
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) throws IOException {
    interceptor.intercept("putIfAbsent", key);
    return delegate.putIfAbsent(key, content);
  }

  @Override
  public byte @Nullable [] get(String key) throws IOException {
    interceptor.intercept("get", key);
    return delegate.get(key);
  }

  @Override
  public byte @Nullable [] getRange(String key, long offset, int length) throws IOException {
    interceptor.intercept("getRange", key);
    return delegate.getRange(key, offset, length);
  }

  @Override
  public byte @Nullable [] getDurable(String key) throws IOException {
    interceptor.intercept("getDurable", key);
    return delegate.getDurable(key);
  }

  @Override
  public boolean getFile(String key, Path target) throws IOException {
    interceptor.intercept("getFile", key);
    return delegate.getFile(key, target);
  }

  @Override
  public List<String> list(String prefix, Predicate<String> filter) throws IOException {
    interceptor.intercept("list", prefix);
    return delegate.list(prefix, filter);
  }

  @Override
  public List<String> list(String prefix) throws IOException {
    interceptor.intercept("list", prefix);
    return delegate.list(prefix);
  }

  @Override
  public @Nullable String findKey(String name, Predicate<String> filter) throws IOException {
    interceptor.intercept("findKey", name);
    return delegate.findKey(name, filter);
  }

  @Override
  public void delete(String key) throws IOException {
    interceptor.intercept("delete", key);
    delegate.delete(key);
  }

  @Override
  public void discardIncompleteWrites() throws IOException {
    delegate.discardIncompleteWrites();
  }

  @Override
  public void discardStalledPuts(Duration minAge) throws IOException {
    delegate.discardStalledPuts(minAge);
  }

  @Override
  public String readFingerprint(String key) throws IOException {
    interceptor.intercept("readFingerprint", key);
    return delegate.readFingerprint(key);
  }

  @Override
  public @Nullable Times readTimes(String key) throws IOException {
    interceptor.intercept("readTimes", key);
    return delegate.readTimes(key);
  }

  @Override
  public String locate(String key) {
    return delegate.locate(key);
  }
}
