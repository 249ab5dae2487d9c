package io.freshet.storage;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.endpoint.AwsClientEndpointProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The way to an S3 service. It connects at its first call, and tries each call again if it may. */
final class Buckets {
  static final int NOT_FOUND = 404;
  static final int CHANGED = 412;

  /** Their pauses come to about 45 seconds. */
  private static final int ATTEMPTS = 12;

  /** It ends a reply that only trickles. One that stands still ends after 30 seconds. */
  private static final Duration LONGEST_ATTEMPT = Duration.ofMinutes(10);

  private static final Duration FIRST_TIME_TO_SEND = Duration.ofMinutes(1);
  private static final int TIMES_SENT = 4;

  /** Set up as AWS's own tools are: by variables, by a profile, or by the machine's role. */
  private static final Supplier<S3Client> CLIENT = Suppliers.memoize(Buckets::connect);

  private Buckets() {}

  private static S3Client connect() {
    boolean isAmazons =
        !AwsClientEndpointProvider.builder()
            .serviceEndpointOverrideEnvironmentVariable("AWS_ENDPOINT_URL_S3")
            .serviceEndpointOverrideSystemProperty("aws.endpointUrlS3")
            .serviceProfileProperty("s3")
            .serviceEndpointPrefix("s3")
            .defaultProtocol("https")
            .region(Region.US_EAST_1)
            .build()
            .isEndpointOverridden();
    return S3Client.builder()
        .region(region())
        // Amazon says where a bucket is. Other servers seldom have a host name for each bucket.
        .crossRegionAccessEnabled(isAmazons)
        .forcePathStyle(!isAmazons)
        // Every server checks the Content-MD5 that uploads carry, and not all know the newer sums.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
        .httpClientBuilder(UrlConnectionHttpClient.builder())
        .overrideConfiguration(
            calls -> calls.apiCallAttemptTimeout(LONGEST_ATTEMPT).retryStrategy(retries()))
        .build();
  }

  /** Each request has its own tries, also for a reply that breaks off while it is parsed. */
  private static RetryStrategy retries() {
    BackoffStrategy pauses =
        BackoffStrategy.exponentialDelayHalfJitter(Duration.ofMillis(100), Duration.ofSeconds(10));
    return AwsRetryStrategy.standardRetryStrategy().toBuilder()
        .maxAttempts(ATTEMPTS)
        .circuitBreakerEnabled(false)
        .retryOnException(failure ->
            Throwables.getCausalChain(failure).stream()
                .anyMatch(
                    cause -> cause instanceof IOException || cause instanceof XMLStreamException))
        .backoffStrategy(pauses)
        .throttlingBackoffStrategy(pauses)
        .build();
  }

  private static Region region() {
    return new AwsRegionProviderChain(
            new SystemSettingsRegionProvider(),
            () -> Region.of(System.getenv("AWS_DEFAULT_REGION")),
            new AwsProfileRegionProvider(),
            () -> Region.US_EAST_1)
        .getRegion();
  }

  static <T> T call(Location about, Function<S3Client, T> request) throws IOException {
    return Objects.requireNonNull(callUnless(Set.of(), about, request));
  }

  /** As {@link #call}, for a request with a large body, which must take the given settings. */
  static <T> T send(
      Location about, BiFunction<S3Client, AwsRequestOverrideConfiguration, T> request)
      throws IOException {
    return send(about, FIRST_TIME_TO_SEND, request);
  }

  /**
   * No socket's timeout covers a write, and a stalled one looks like a slow one. So a request that
   * takes too long is sent again, with twice the time.
   */
  static <T> T send(
      Location about,
      Duration firstLimit,
      BiFunction<S3Client, AwsRequestOverrideConfiguration, T> request)
      throws IOException {
    Function<S3Client, T> patiently =
        s3 -> {
          for (int sent = 1; ; sent++) {
            Duration limit = firstLimit.multipliedBy(1L << (sent - 1));
            try {
              return request.apply(
                  s3, AwsRequestOverrideConfiguration.builder().apiCallTimeout(limit).build());
            } catch (ApiCallTimeoutException e) {
              if (sent == TIMES_SENT) {
                throw e;
              }
            }
          }
        };
    // The limit interrupts the thread, and only of a virtual one does that end a write over TLS.
    FutureTask<T> sending = new FutureTask<>(() -> call(about, patiently));
    Thread.startVirtualThread(sending);
    try {
      return await(about, sending);
    } finally {
      sending.cancel(true);
    }
  }

  static <T> T await(Location about, Future<T> request) throws IOException {
    try {
      return request.get();
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      throw new IOException(cause);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(about.toString());
    }
  }

  /** Gives null for these statuses, unless it is the bucket that is missing. */
  static <T> @Nullable T callUnless(
      Set<Integer> expected, Location about, Function<S3Client, T> request) throws IOException {
    try {
      return request.apply(CLIENT.get());
    } catch (S3Exception e) {
      String code = e.awsErrorDetails().errorCode();
      if (expected.contains(e.statusCode()) && !"NoSuchBucket".equals(code)) {
        return null;
      }
      String why =
          e.statusCode() == CHANGED
              ? "it was changed while it was read"
              : "HTTP status %d, %s".formatted(e.statusCode(), describe(e));
      throw "AccessDenied".equals(code)
          ? new AccessDeniedException(about.toString(), null, why)
          : new IOException(about + ": " + why);
    } catch (SdkException | IllegalArgumentException | IllegalStateException e) {
      throw new IOException(about + ": " + describe(e));
    }
  }

  private static String describe(S3Exception refusal) {
    String code = refusal.awsErrorDetails().errorCode();
    // The answer to a HEAD has no body.
    return code == null
        ? "so check the credentials, their rights and the region"
        : code + ": " + refusal.awsErrorDetails().errorMessage();
  }

  /** The client's own message lists each of the places where it has looked. */
  private static String describe(RuntimeException failure) {
    String message = String.valueOf(failure.getMessage());
    return message.startsWith("Unable to load credentials from any")
        ? "no credentials were found; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or"
            + " AWS_PROFILE, or give the machine a role"
        : Throwables.getRootCause(failure) instanceof IOException cause
            ? "S3 cannot be reached: " + cause
            : message;
  }
}
