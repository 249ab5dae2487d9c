package io.freshet.storage;

import com.google.common.hash.Hashing;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** Sends a small file in one request, and a large one in parts. It needs no local disk. */
final class S3Upload extends Location.Draft {
  /** S3 takes 10,000 parts, so a file can have 83 GB. */
  private static final int PART_BYTES = 8 << 20;

  private final S3Location file;
  private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();
  private final List<CompletedPart> parts = new ArrayList<>();
  private @Nullable String upload;

  S3Upload(S3Location file) {
    this.file = file;
  }

  @Override
  public void write(byte[] bytes, int from, int length) throws IOException {
    for (int done = 0; done < length; ) {
      if (unsent.size() == PART_BYTES) {
        sendPart();
      }
      int taken = Math.min(length - done, PART_BYTES - unsent.size());
      unsent.write(bytes, from + done, taken);
      done += taken;
    }
  }

  private void sendPart() throws IOException {
    if (upload == null) {
      upload =
          file.call(s3 ->
                  s3.createMultipartUpload(request -> request.bucket(file.bucket).key(file.key)))
              .uploadId();
    }
    byte[] content = unsent.toByteArray();
    int number = parts.size() + 1;
    String tag =
        Buckets.send(
                file,
                (s3, limit) ->
                    s3.uploadPart(
                        request ->
                            request
                                .bucket(file.bucket)
                                .key(file.key)
                                .uploadId(upload)
                                .partNumber(number)
                                .contentMD5(checksum(content))
                                .overrideConfiguration(limit),
                        RequestBody.fromBytes(content)))
            .eTag();
    parts.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
    unsent.reset();
  }

  @Override
  public String commit() throws IOException {
    String tag = upload == null ? sendWhole() : sendLastPart();
    upload = null;
    return tag;
  }

  private String sendWhole() throws IOException {
    byte[] content = unsent.toByteArray();
    return Buckets.send(
            file,
            (s3, limit) ->
                s3.putObject(
                    request ->
                        request
                            .bucket(file.bucket)
                            .key(file.key)
                            .contentMD5(checksum(content))
                            .overrideConfiguration(limit),
                    RequestBody.fromBytes(content)))
        .eTag();
  }

  private String sendLastPart() throws IOException {
    sendPart();
    return file.call(s3 ->
            s3.completeMultipartUpload(request ->
                request
                    .bucket(file.bucket)
                    .key(file.key)
                    .uploadId(upload)
                    .multipartUpload(all -> all.parts(parts))))
        .eTag();
  }

  @SuppressWarnings("deprecation") // The protocol names MD5, against damage on the way.
  static String checksum(byte[] content) {
    return Base64.getEncoder().encodeToString(Hashing.md5().hashBytes(content).asBytes());
  }

  @Override
  public void close() throws IOException {
    String unfinished = upload;
    upload = null;
    if (unfinished != null) {
      file.call(s3 ->
          s3.abortMultipartUpload(
              request -> request.bucket(file.bucket).key(file.key).uploadId(unfinished)));
    }
  }
}
