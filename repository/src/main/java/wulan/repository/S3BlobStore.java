package wulan.repository;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.hc.core5.http.NoHttpResponseException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;
import wulan.snapshot.repository.BlobStore;

/**
 * A repository in an S3 bucket. A register is an object, and its tag is the object's ETag.
 *
 * @param prefix starts every key; empty, or it ends with a slash
 */
record S3BlobStore(S3Client client, String bucket, String prefix) implements BlobStore {
  /** The limit of one DeleteObjects request. */
  private static final int MAX_DELETED_KEY_COUNT = 1000;

  /** The SDK pools at most 50 connections, and tries three of them in a call. */
  private static final int MAX_REPEAT_COUNT = 17;

  private interface Call<T> {
    T runCall() throws IOException;
  }

  /**
   * Returns a builder whose requests carry {@code Content-MD5}. Many compatible servers lack the
   * SDK's own checksums, and require that header for a deletion, as S3 does for an upload under
   * Object Lock.
   */
  static S3ClientBuilder createClientBuilder() {
    return S3Client.builder()
        .addPlugin(LegacyMd5Plugin.create())
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
  }

  @Override
  public void writeBlob(String name, byte[] bytes, int length) throws IOException {
    callServer(
        name,
        () ->
            client.putObject(
                request ->
                    request.bucket(bucket).key(prefix + name).contentMD5(computeMd5(bytes, length)),
                createBody(bytes, length)));
  }

  @Override
  public byte[] readBlob(String name) throws IOException {
    return readObject(name).asByteArrayUnsafe();
  }

  @Override
  public void readRange(String name, long offset, byte[] target, int length) throws IOException {
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    callServer(
        name,
        () -> {
          try (ResponseInputStream<GetObjectResponse> body =
              client.getObject(request -> request.bucket(bucket).key(prefix + name).range(range))) {
            int count = body.readNBytes(target, 0, length);
            if (count == length) {
              return count;
            } else if (Objects.equals(body.response().contentLength(), (long) count)) {
              throw new EOFException(
                  "blob [%s] ends before offset %d".formatted(name, offset + length));
            }
            throw new IOException(
                "the response for blob [%s] ended after %d of %d bytes"
                    .formatted(name, count, length));
          }
        });
  }

  @Override
  public SortedMap<String, Long> listBlobs(String directory) throws IOException {
    String keyPrefix = directory.isEmpty() ? prefix : prefix + directory + "/";
    return callServer(
        directory,
        () -> {
          SortedMap<String, Long> lengths = new TreeMap<>();
          client
              .listObjectsV2Paginator(
                  request -> request.bucket(bucket).prefix(keyPrefix).delimiter("/"))
              .contents()
              .forEach(
                  object -> lengths.put(object.key().substring(keyPrefix.length()), object.size()));
          return lengths;
        });
  }

  @Override
  public void deleteBlobs(List<String> names) throws IOException {
    for (int from = 0; from < names.size(); from += MAX_DELETED_KEY_COUNT) {
      List<ObjectIdentifier> keys =
          names.stream()
              .skip(from)
              .limit(MAX_DELETED_KEY_COUNT)
              .map(name -> ObjectIdentifier.builder().key(prefix + name).build())
              .toList();
      DeleteObjectsResponse response =
          callServer(
              names.get(from),
              () ->
                  client.deleteObjects(
                      request ->
                          request
                              .bucket(bucket)
                              .delete(delete -> delete.objects(keys).quiet(true))));
      if (!response.errors().isEmpty()) {
        throw new IOException(
            "cannot delete [%s]: %s"
                .formatted(
                    response.errors().getFirst().key(), response.errors().getFirst().code()));
      }
    }
  }

  @Override
  public @Nullable Register readRegister(String name) throws IOException {
    try {
      ResponseBytes<GetObjectResponse> object = readObject(name);
      return new Register(object.asByteArrayUnsafe(), object.response().eTag());
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  @Override
  public boolean replaceRegister(String name, @Nullable String expectedTag, byte[] bytes)
      throws IOException {
    return callServer(
        name,
        () -> {
          try {
            client.putObject(
                request ->
                    request
                        .bucket(bucket)
                        .key(prefix + name)
                        .contentMD5(computeMd5(bytes, bytes.length))
                        .ifMatch(expectedTag)
                        .ifNoneMatch(expectedTag == null ? "*" : null),
                createBody(bytes, bytes.length));
            return true;
          } catch (S3Exception exception) {
            // S3 answers 409 to a conditional write that overlaps another one.
            if (exception.statusCode() == 412 || exception.statusCode() == 409) {
              return false;
            }
            throw exception;
          }
        });
  }

  @Override
  public void deleteRegister(String name) throws IOException {
    deleteBlobs(List.of(name));
  }

  private ResponseBytes<GetObjectResponse> readObject(String name) throws IOException {
    return callServer(
        name, () -> client.getObjectAsBytes(request -> request.bucket(bucket).key(prefix + name)));
  }

  /** The plugin covers only the requests for which S3 requires a checksum, which omits uploads. */
  private static String computeMd5(byte[] bytes, int length) {
    try {
      return Md5Utils.md5AsBase64(new ByteArrayInputStream(bytes, 0, length));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static RequestBody createBody(byte[] bytes, int length) {
    return RequestBody.fromContentProvider(
        () -> new ByteArrayInputStream(bytes, 0, length), length, "application/octet-stream");
  }

  /**
   * A server or a proxy can close any number of pooled connections without notice, as MinIO does
   * after a 412. Each attempt finds and discards one of them.
   */
  private static <T> T repeatOnClosedConnections(Call<T> call) throws IOException {
    for (int repeatCount = 0; ; repeatCount++) {
      try {
        return call.runCall();
      } catch (SdkClientException exception) {
        if (repeatCount == MAX_REPEAT_COUNT || !isClosedConnection(exception.getCause())) {
          throw exception;
        }
      }
    }
  }

  /** A reset is a plain {@link SocketException}, and its subclasses report a failure to connect. */
  private static boolean isClosedConnection(@Nullable Throwable cause) {
    return cause instanceof NoHttpResponseException
        || (cause != null && cause.getClass() == SocketException.class);
  }

  /** The text of a server's error can quote the request's credentials, so only its code is kept. */
  private <T> T callServer(String name, Call<T> call) throws IOException {
    String subject = "s3://" + bucket + "/" + prefix + name;
    try {
      return repeatOnClosedConnections(call);
    } catch (NoSuchKeyException _) {
      throw new NoSuchFileException(subject);
    } catch (S3Exception exception) {
      String reason =
          "%s: status %d, %s"
              .formatted(subject, exception.statusCode(), exception.awsErrorDetails().errorCode());
      throw switch (exception.statusCode()) {
        case 403 -> new AccessDeniedException(reason);
        case 416 -> new EOFException(reason);
        default -> new IOException(reason);
      };
    } catch (SdkException exception) {
      throw new IOException(subject + ": " + exception.getMessage());
    }
  }
}
