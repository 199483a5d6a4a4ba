package io.snaproll.store;

import static java.nio.file.StandardOpenOption.WRITE;

import io.snaproll.store.S3Bucket.Upload;
import io.snaproll.store.TransferPacer.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * Moves objects of any size in parts, several at a time, because S3 limits the throughput of a
 * connection. Thread-safe.
 */
record S3Transfers(S3Bucket bucket, S3Objects objects) {
  /** S3 requires 5 MiB in every part but the last. */
  static final int PART_BYTES = 8 << 20;

  /** Parts grow by {@link #PART_BYTES} after this many, so S3's 10,000 parts hold 820 GiB. */
  private static final int PARTS_PER_SIZE_STEP = 500;

  private static final int MAX_CONCURRENT_UPLOAD_COUNT = 4;
  private static final int MAX_CONCURRENT_DOWNLOAD_COUNT = 8;
  private static final int MIN_PARTS_PER_WINDOW = 4;

  static String formatRange(long offset, int length) {
    return "bytes=" + offset + "-" + (offset + length - 1);
  }

  static int getPartBytes(int partNumber) {
    return PART_BYTES * (1 + (partNumber - 1) / PARTS_PER_SIZE_STEP);
  }

  void upload(String key, InputStream content) throws IOException {
    byte[] firstPart = content.readNBytes(PART_BYTES);
    if (firstPart.length < PART_BYTES) {
      bucket
          .traffic()
          .sendTransfer(
              Kind.UPLOAD,
              firstPart.length,
              () -> {
                objects.writeObject(key, firstPart, () -> {});
                return true;
              });
      return;
    }
    String writeId = UUID.randomUUID().toString();
    Upload upload = bucket.createUpload(key, writeId);
    try {
      completeUpload(upload, uploadParts(upload, firstPart, content), writeId);
    } catch (IOException e) {
      try {
        bucket.abortUpload(upload);
      } catch (IOException abortFailure) {
        e.addSuppressed(abortFailure);
      }
      throw e;
    }
  }

  /** Creates {@code target}, unless {@code key} does not exist or the download fails. */
  boolean download(String key, Path target) throws IOException {
    Files.createFile(target);
    boolean isComplete = false;
    try {
      isComplete = downloadParts(key, target);
    } catch (IOException e) {
      // An empty object has no first byte.
      isComplete = S3Errors.isRangeAfterEnd(e);
      if (!isComplete) {
        throw e;
      }
    } finally {
      if (!isComplete) {
        Files.deleteIfExists(target);
      }
    }
    return isComplete;
  }

  /** The retry of a completion whose response was lost can fail, as with NoSuchUpload. */
  private void completeUpload(Upload upload, List<CompletedPart> parts, String writeId)
      throws IOException {
    try {
      bucket.completeUpload(upload, parts);
    } catch (IOException e) {
      try {
        if (bucket.hasWriteId(upload.key(), writeId)) {
          return;
        }
      } catch (IOException headFailure) {
        e.addSuppressed(headFailure);
      }
      throw e;
    }
  }

  private List<CompletedPart> uploadParts(Upload upload, byte[] firstPart, InputStream remainder)
      throws IOException {
    try (var requests = new ConcurrentRequests<CompletedPart>(MAX_CONCURRENT_UPLOAD_COUNT)) {
      byte[] nextPart = firstPart;
      for (int nextNumber = 1; nextPart.length > 0; nextNumber++) {
        byte[] part = nextPart;
        int partNumber = nextNumber;
        requests.submit(
            () ->
                bucket
                    .traffic()
                    .sendTransfer(
                        Kind.UPLOAD,
                        part.length,
                        () -> bucket.uploadPart(upload, partNumber, part)));
        nextPart = remainder.readNBytes(getPartBytes(partNumber + 1));
      }
      return requests.awaitResults();
    }
  }

  /** The first part tells the size, and its entity tag keeps out the parts of a replacement. */
  private boolean downloadParts(String key, Path target) throws IOException {
    int firstLength = selectDownloadPartBytes();
    GetObjectResponse first = downloadPart(key, null, 0, firstLength, target).orElse(null);
    if (first == null) {
      return false;
    }
    String range = first.contentRange();
    long sizeBytes =
        range == null ? 0 : Long.parseLong(range.substring(range.lastIndexOf('/') + 1));
    try (var requests = new ConcurrentRequests<Boolean>(MAX_CONCURRENT_DOWNLOAD_COUNT)) {
      long nextOffset = firstLength;
      while (nextOffset < sizeBytes) {
        long offset = nextOffset;
        int length = selectDownloadPartBytes();
        requests.submit(() -> downloadPart(key, first.eTag(), offset, length, target).isPresent());
        nextOffset += length;
      }
      return !requests.awaitResults().contains(false);
    }
  }

  private int selectDownloadPartBytes() {
    return (int) Math.min(PART_BYTES, bucket.traffic().getWindowBytes() / MIN_PARTS_PER_WINDOW);
  }

  private Optional<GetObjectResponse> downloadPart(
      String key, @Nullable String eTag, long offset, int length, Path target) throws IOException {
    return bucket
        .traffic()
        .sendTransfer(
            Kind.DOWNLOAD,
            length,
            () -> Optional.ofNullable(copyRange(key, eTag, offset, length, target)));
  }

  private @Nullable GetObjectResponse copyRange(
      String key, @Nullable String eTag, long offset, int length, Path target) throws IOException {
    return bucket.getObject(
        key,
        GetObjectRequest.builder().range(formatRange(offset, length)).ifMatch(eTag),
        (response, body) -> {
          try (FileChannel file = FileChannel.open(target, WRITE)) {
            body.transferTo(Channels.newOutputStream(file.position(offset)));
          } catch (IOException e) {
            throw RetryableException.create(e.getMessage(), e);
          }
          return response;
        });
  }
}
