package io.snaproll.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.snaproll.access.RequestOwners;
import io.snaproll.api.http.ApiRouter.Accepted;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The body and the context of a request. Both are created on first use, so a tile that is answered
 * at once has neither. Owned by the connection's event loop.
 */
final class RequestResources implements Supplier<RequestContext> {
  private static final int CHUNK_OVERHEAD_BYTES = 32;
  private static final int MAX_SMALL_QUERY_BYTES = 4 * 1024;
  private static final int SHARED_CONNECTION_ID = 0;

  private final Environment environment;
  private final MemoryAccount memory;
  private final int connectionId;
  private @Nullable Accepted accepted;
  private List<byte[]> bodyChunks = List.of();
  private @Nullable RequestContext bodyContext;
  private @Nullable RequestContext context;
  private long bodyBytes;
  private MemoryAccount.@Nullable Reservation overhead;
  private boolean hasEnded;

  RequestResources(Environment environment, MemoryAccount memory, int connectionId) {
    this.environment = environment;
    this.memory = memory;
    this.connectionId = connectionId;
  }

  void beginRequest(Accepted request) {
    accepted = request;
  }

  /** Copies a part of the body, or throws the refusal of the memory account. */
  void addBodyChunk(ByteBuf content) {
    if (bodyContext == null) {
      bodyContext = selectPool() == MemoryPool.WRITES ? get() : createContext(MemoryPool.REQUESTS);
      bodyChunks = new ArrayList<>();
    }
    bodyContext.reserve((long) content.readableBytes() + CHUNK_OVERHEAD_BYTES);
    bodyBytes += content.readableBytes();
    bodyChunks.add(ByteBufUtil.getBytes(content));
  }

  /**
   * Returns what identifies the owner on a node without tokens. Large queries share one value, or
   * each connection of a flood would get its turn to parse one on the event loop.
   */
  int getOwnerConnectionId() {
    return bodyBytes > MAX_SMALL_QUERY_BYTES && selectPool() == MemoryPool.QUERIES
        ? SHARED_CONNECTION_ID
        : connectionId;
  }

  List<byte[]> getBodyChunks() {
    return bodyChunks;
  }

  /** A handler that asks only after the request has ended gets a context that has ended. */
  @Override
  public RequestContext get() {
    if (context == null) {
      context = createContext(selectPool());
    }
    if (hasEnded) {
      context.close();
    }
    return context;
  }

  /** Stops the request's work and releases its memory. */
  void endRequest() {
    hasEnded = true;
    if (bodyContext != null) {
      bodyContext.close();
      bodyChunks = List.of();
    }
    if (context != null) {
      context.close();
    }
  }

  /** Reserves memory that {@link #endRequest} does not release. */
  boolean tryReserveOverhead(long byteCount) {
    if (overhead == null) {
      overhead = memory.openReservation(MemoryPool.REQUESTS, formatOwner());
    }
    return overhead.tryReserve(byteCount);
  }

  void releaseOverhead() {
    if (overhead != null) {
      overhead.close();
    }
  }

  private MemoryPool selectPool() {
    if (accepted == null) {
      return MemoryPool.REQUESTS;
    }
    return switch (accepted.permission()) {
      case WRITE_EVENTS -> MemoryPool.WRITES;
      case QUERY -> RequestOwners.selectQueryPool(accepted.caller());
      default -> MemoryPool.REQUESTS;
    };
  }

  private RequestContext createContext(MemoryPool pool) {
    return new RequestContext(environment, memory, pool, formatOwner());
  }

  private String formatOwner() {
    return accepted == null
        ? "anonymous"
        : RequestOwners.formatName(accepted.caller(), getOwnerConnectionId());
  }
}
