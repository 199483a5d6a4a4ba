package io.snaproll.lake.datafile;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.metadata.CompressionCodec;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Compresses Parquet pages with pooled zstd contexts, because creating a context costs more than
 * compressing a small page. A pool grows to the number of concurrent calls. Thread-safe.
 */
final class PageCompression implements Decompressor {
  private static final int LEVEL = 1;

  /** Shorter matches in random keys are accidental: they cost time and save no space. */
  private static final int MIN_MATCH_BYTES = 7;

  private static final Deque<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedDeque<>();
  private static final Deque<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedDeque<>();

  static final DecompressorFactory DECOMPRESSOR_FACTORY =
      new DecompressorFactory(null) {
        @Override
        public Decompressor getDecompressor(CompressionCodec codec) {
          return codec == CompressionCodec.ZSTD
              ? new PageCompression()
              : super.getDecompressor(codec);
        }
      };

  private PageCompression() {}

  static ByteBuffer compress(byte[] page) {
    ZstdCompressCtx context = COMPRESSORS.pollFirst();
    if (context == null) {
      context = new ZstdCompressCtx().setLevel(LEVEL).setMinMatch(MIN_MATCH_BYTES);
    }
    byte[] target = new byte[Math.toIntExact(Zstd.compressBound(page.length))];
    int size = context.compressByteArray(target, 0, target.length, page, 0, page.length);
    COMPRESSORS.addFirst(context);
    return ByteBuffer.wrap(target, 0, size);
  }

  @Override
  public byte[] decompress(ByteBuffer source, int length) {
    ZstdDecompressCtx context = DECOMPRESSORS.pollFirst();
    if (context == null) {
      context = new ZstdDecompressCtx();
    }
    byte[] page = new byte[length];
    int offset = source.arrayOffset() + source.position();
    context.decompressByteArray(page, 0, length, source.array(), offset, source.remaining());
    DECOMPRESSORS.addFirst(context);
    return page;
  }

  @Override
  public String getName() {
    return CompressionCodec.ZSTD.name();
  }
}
