package io.freshet.storage;

import com.google.common.base.CharMatcher;
import io.freshet.model.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

/** An object, or the objects whose keys start with this one and a slash. */
final class S3Location implements Location {
  static final String SCHEME = "s3://";

  final String bucket;
  final String key;

  /** What a listing said of a file. */
  private final @Nullable Facts listed;

  private final boolean isListedFolder;

  private S3Location(String bucket, String key, @Nullable Facts listed, boolean isListedFolder) {
    this.bucket = bucket;
    this.key = key;
    this.listed = listed;
    this.isListedFolder = isListedFolder;
  }

  /** As with AWS's own tools, the key is taken as it is written, without escapes. */
  static S3Location parse(String afterScheme) {
    String[] parts = afterScheme.split("/", 2);
    if (!parts[0].matches("[\\w.-]{3,255}")) {
      throw new InvalidInputException(
          "expected s3://bucket/path. Credentials and an endpoint go in AWS_ACCESS_KEY_ID,"
              + " AWS_SECRET_ACCESS_KEY and AWS_ENDPOINT_URL");
    }
    String key = parts.length == 1 ? "" : CharMatcher.is('/').trimTrailingFrom(parts[1]);
    return new S3Location(parts[0], key, null, false);
  }

  private S3Location at(String other, @Nullable Facts facts, boolean isFolder) {
    return new S3Location(bucket, other, facts, isFolder);
  }

  private String prefix() {
    return key.isEmpty() ? "" : key + "/";
  }

  @Override
  public @Nullable Path path() {
    return null;
  }

  @Override
  public String name() {
    return key.substring(key.lastIndexOf('/') + 1);
  }

  @Override
  public @Nullable Location parent() {
    return key.isEmpty()
        ? null
        : at(key.substring(0, Math.max(0, key.lastIndexOf('/'))), null, false);
  }

  @Override
  public S3Location resolve(String names) {
    return at(prefix() + names, null, false);
  }

  @Override
  public Location real() {
    return this;
  }

  @Override
  public @Nullable Facts facts() throws IOException {
    if (listed != null || isListedFolder || key.isEmpty()) {
      return listed;
    }
    HeadObjectResponse head =
        callUnless(
            Set.of(Buckets.NOT_FOUND),
            s3 -> s3.headObject(request -> request.bucket(bucket).key(key)));
    return head == null ? null : new Facts(head.contentLength(), head.lastModified(), head.eTag());
  }

  /** A page may be empty though more follow. */
  @Override
  public boolean isFolder() throws IOException {
    return isListedFolder
        || (listed == null
            && call(s3 ->
                s3.listObjectsV2Paginator(listing().maxKeys(1).build()).stream()
                    .anyMatch(page -> !page.contents().isEmpty())));
  }

  @Override
  public List<Location> list() throws IOException {
    List<Location> found = new ArrayList<>();
    for (ListObjectsV2Response page : pages(listing().delimiter("/"))) {
      page.commonPrefixes().forEach(folder -> found.add(folderOf(folder.prefix())));
      page.contents().stream()
          .filter(object -> !object.key().endsWith("/"))
          .forEach(object -> found.add(fileOf(object)));
    }
    return found;
  }

  @Override
  public List<Location> tree() throws IOException {
    List<Location> found = new ArrayList<>();
    Set<String> folders = new HashSet<>(Set.of(prefix()));
    for (S3Object object : objects()) {
      String name = object.key();
      for (int slash = name.indexOf('/', prefix().length());
          slash >= 0;
          slash = name.indexOf('/', slash + 1)) {
        if (folders.add(name.substring(0, slash + 1))) {
          found.add(folderOf(name.substring(0, slash + 1)));
        }
      }
      // Some tools mark a folder with an empty object.
      if (!name.endsWith("/")) {
        found.add(fileOf(object));
      }
    }
    return found;
  }

  private ListObjectsV2Request.Builder listing() {
    return ListObjectsV2Request.builder()
        .bucket(bucket)
        .prefix(prefix())
        .encodingType(EncodingType.URL);
  }

  private List<ListObjectsV2Response> pages(ListObjectsV2Request.Builder request)
      throws IOException {
    return call(s3 -> s3.listObjectsV2Paginator(request.build()).stream().toList());
  }

  private List<S3Object> objects() throws IOException {
    return pages(listing()).stream().flatMap(page -> page.contents().stream()).toList();
  }

  private Location folderOf(String prefix) {
    return at(prefix.substring(0, prefix.length() - 1), null, true);
  }

  private Location fileOf(S3Object object) {
    return at(object.key(), new Facts(object.size(), object.lastModified(), object.eTag()), false);
  }

  @Override
  public InputStream read() throws IOException {
    S3Location pinned = pinned();
    return new RangeStream(pinned, pinned.size());
  }

  @Override
  public S3Location pinned() throws IOException {
    Facts facts = facts();
    if (facts == null) {
      throw new NoSuchFileException(toString());
    }
    return at(key, facts, false);
  }

  @Override
  public ByteBuffer read(long from, int length) throws IOException {
    if (length == 0) {
      return ByteBuffer.allocate(0);
    }
    byte[] bytes =
        call(s3 ->
                s3.getObjectAsBytes(request ->
                    request
                        .bucket(bucket)
                        .key(key)
                        .ifMatch(listed == null ? null : listed.seal())
                        .range("bytes=" + from + "-" + (from + length - 1))))
            .asByteArrayUnsafe();
    if (bytes.length != length) {
      throw new IOException(this + ": " + bytes.length + " bytes came, and not " + length);
    }
    return ByteBuffer.wrap(bytes);
  }

  @Override
  public Draft write() {
    return new S3Upload(this);
  }

  @Override
  public void delete() throws IOException {
    if (listed == null) {
      for (S3Object object : objects()) {
        deleteObject(object.key());
      }
    }
    if (isFile()) {
      deleteObject(key);
    }
  }

  private void deleteObject(String name) throws IOException {
    call(s3 -> s3.deleteObject(request -> request.bucket(bucket).key(name)));
  }

  @Override
  public @Nullable Lock tryLock() throws IOException {
    return S3Lease.tryTake(resolve(".lock"));
  }

  <T> T call(Function<S3Client, T> request) throws IOException {
    return Buckets.call(this, request);
  }

  <T> @Nullable T callUnless(Set<Integer> expected, Function<S3Client, T> request)
      throws IOException {
    return Buckets.callUnless(expected, this, request);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof S3Location that && bucket.equals(that.bucket) && key.equals(that.key);
  }

  @Override
  public int hashCode() {
    return toString().hashCode();
  }

  @Override
  public String toString() {
    return SCHEME + bucket + (key.isEmpty() ? "" : "/" + key);
  }
}
