package io.snaproll.store;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Moves objects of any size in parts, several at a time, because one connection to S3 carries only
 * about 90 MB/s. Throws the SDK's exceptions. Thread-safe.
 */
record S3Transfers(S3Client client, String bucket) {
  /** S3 requires 5 MiB in every part but the last. */
  static final int PART_BYTES = 8 << 20;

  /** Parts grow by {@link #PART_BYTES} after this many, so S3's 10,000 parts hold 3.8 TiB. */
  private static final int PARTS_PER_SIZE_STEP = 100;

  private static final int MAX_CONCURRENT_UPLOAD_COUNT = 4;
  private static final int MAX_CONCURRENT_DOWNLOAD_COUNT = 8;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  /** Sends one PUT request. */
  void putObject(PutObjectRequest.Builder request, byte[] content) {
    client.putObject(
        request
            .bucket(bucket)
            .overrideConfiguration(S3Clients.limitUploadTime(content.length))
            .build(),
        wrapContent(content));
  }

  void upload(String objectKey, InputStream content) throws IOException {
    byte[] firstPart = content.readNBytes(PART_BYTES);
    if (firstPart.length < PART_BYTES) {
      putObject(PutObjectRequest.builder().key(objectKey), firstPart);
      return;
    }
    String uploadId =
        client
            .createMultipartUpload(
                request ->
                    request
                        .bucket(bucket)
                        .key(objectKey)
                        .checksumAlgorithm(ChecksumAlgorithm.CRC32))
            .uploadId();
    try {
      List<CompletedPart> parts = uploadParts(objectKey, uploadId, firstPart, content);
      client.completeMultipartUpload(
          request ->
              request
                  .bucket(bucket)
                  .key(objectKey)
                  .uploadId(uploadId)
                  .multipartUpload(upload -> upload.parts(parts)));
    } catch (IOException | RuntimeException e) {
      try {
        abortUpload(objectKey, uploadId);
      } catch (SdkException abortFailure) {
        e.addSuppressed(abortFailure);
      }
      throw e;
    }
  }

  void abortUpload(String objectKey, String uploadId) {
    client.abortMultipartUpload(
        request -> request.bucket(bucket).key(objectKey).uploadId(uploadId));
  }

  /** Creates {@code target}, and deletes it again after a failure. */
  void download(String objectKey, Path target) throws IOException {
    Files.createFile(target);
    try (var requests = new ConcurrentRequests<GetObjectResponse>(MAX_CONCURRENT_DOWNLOAD_COUNT)) {
      GetObjectResponse first = downloadPart(objectKey, null, 0, target);
      String range = first.contentRange();
      long sizeBytes = range == null ? 0 : Long.parseLong(range.substring(range.indexOf('/') + 1));
      for (long offset = PART_BYTES; offset < sizeBytes; offset += PART_BYTES) {
        long partOffset = offset;
        requests.submit(() -> downloadPart(objectKey, first.eTag(), partOffset, target));
      }
      requests.awaitResults();
    } catch (IOException | RuntimeException e) {
      // An empty object has no first byte.
      if (!(e instanceof S3Exception failure && isRangeAfterEnd(failure))) {
        Files.deleteIfExists(target);
        throw e;
      }
    }
  }

  static String formatRange(long offset, int length) {
    return "bytes=" + offset + "-" + (offset + length - 1);
  }

  static boolean isRangeAfterEnd(S3Exception failure) {
    return failure.statusCode() == RANGE_NOT_SATISFIABLE;
  }

  static int getPartBytes(int partNumber) {
    return PART_BYTES * (1 + (partNumber - 1) / PARTS_PER_SIZE_STEP);
  }

  private List<CompletedPart> uploadParts(
      String objectKey, String uploadId, byte[] firstPart, InputStream remainder)
      throws IOException {
    try (var requests = new ConcurrentRequests<CompletedPart>(MAX_CONCURRENT_UPLOAD_COUNT)) {
      byte[] nextPart = firstPart;
      for (int nextNumber = 1; nextPart.length > 0; nextNumber++) {
        byte[] part = nextPart;
        int partNumber = nextNumber;
        requests.submit(() -> uploadPart(objectKey, uploadId, partNumber, part));
        nextPart = remainder.readNBytes(getPartBytes(partNumber + 1));
      }
      return requests.awaitResults();
    }
  }

  private CompletedPart uploadPart(String objectKey, String uploadId, int partNumber, byte[] part) {
    var response =
        client.uploadPart(
            request ->
                request
                    .bucket(bucket)
                    .key(objectKey)
                    .uploadId(uploadId)
                    .partNumber(partNumber)
                    .checksumAlgorithm(ChecksumAlgorithm.CRC32)
                    .overrideConfiguration(S3Clients.limitUploadTime(part.length)),
            wrapContent(part));
    return CompletedPart.builder()
        .partNumber(partNumber)
        .eTag(response.eTag())
        .checksumCRC32(response.checksumCRC32())
        .build();
  }

  /** {@code eTag} keeps the parts of two objects apart, should one replace the other. */
  private GetObjectResponse downloadPart(
      String objectKey, @Nullable String eTag, long offset, Path target) {
    return client.getObject(
        request ->
            request
                .bucket(bucket)
                .key(objectKey)
                .ifMatch(eTag)
                .range(formatRange(offset, PART_BYTES)),
        (response, body) -> {
          try (FileChannel file = FileChannel.open(target, WRITE)) {
            body.transferTo(Channels.newOutputStream(file.position(offset)));
          }
          return response;
        });
  }

  /** {@link RequestBody#fromBytes} would copy the array. */
  private static RequestBody wrapContent(byte[] content) {
    return RequestBody.fromContentProvider(
        () -> new ByteArrayInputStream(content), content.length, "application/octet-stream");
  }
}
