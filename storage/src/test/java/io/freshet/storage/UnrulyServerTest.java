package io.freshet.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.core.sync.RequestBody;

/** A stand-in for S3 does what no real server can be made to. Each test has a bucket. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnrulyServerTest {
  private static final String LAST_PAGE =
      "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>a/b</Key><Size>1</Size></Contents></ListBucketResult>";
  private static final String EMPTY_PAGE =
      "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>TOKEN</NextContinuationToken></ListBucketResult>";

  private interface Behaviour {
    void answer(HttpExchange request, int number) throws IOException;
  }

  private static HttpServer server;

  @BeforeAll
  static void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 256);
    server.start();
    System.setProperty("aws.endpointUrlS3", "http://127.0.0.1:" + server.getAddress().getPort());
    System.setProperty("aws.disableEc2Metadata", "true");
    System.setProperty("aws.region", "us-east-1");
    System.setProperty("aws.accessKeyId", "key");
    System.setProperty("aws.secretAccessKey", "secret");
  }

  @AfterAll
  static void stop() {
    server.stop(0);
  }

  @Test
  void aFolderIsFoundBehindEmptyPages() throws IOException {
    Location folder =
        bucket(
            "empty",
            (request, n) ->
                reply(request, 200, n < 3 ? EMPTY_PAGE.replace("TOKEN", "t" + n) : LAST_PAGE));

    assertThat(folder.isFolder()).isTrue();
  }

  @Test
  void aListingThatBreaksOffIsAskedForAgain() throws IOException {
    Location folder =
        bucket(
            "broken",
            (request, n) -> {
              if (n == 0) {
                request.sendResponseHeaders(200, 0);
                request.getResponseBody().write(LAST_PAGE.substring(0, 60).getBytes(UTF_8));
                request.getResponseBody().flush();
                throw new IOException("the server closes the connection");
              }
              reply(request, 200, LAST_PAGE);
            });

    assertThat(folder.list()).hasSize(1);
  }

  @Test
  void manyRequestsThatFailTogetherAreEachTriedAgain() throws Exception {
    Location folder =
        bucket(
            "failing",
            (request, n) -> reply(request, n < 200 ? 500 : 200, n < 200 ? "<Error/>" : LAST_PAGE));

    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> found :
          threads.invokeAll(Collections.<Callable<Boolean>>nCopies(50, folder::isFolder))) {
        assertThat(found.get()).isTrue();
      }
    }
  }

  @Test
  void anUploadThatNobodyReadsIsSentAgain() throws IOException {
    byte[] content = new byte[32 << 20];
    AtomicInteger received = new AtomicInteger();
    Location file =
        bucket(
            "stalled",
            (request, n) -> {
              if (n > 0) {
                received.set(request.getRequestBody().readAllBytes().length);
                request.sendResponseHeaders(200, -1);
              }
            });

    Buckets.send(
        file,
        Duration.ofSeconds(3),
        (s3, limit) ->
            s3.putObject(
                put -> put.bucket("stalled").key("a").overrideConfiguration(limit),
                RequestBody.fromBytes(content)));

    assertThat(received).hasValue(content.length);
  }

  private static Location bucket(String name, Behaviour behaviour) {
    AtomicInteger requests = new AtomicInteger();
    server.createContext(
        "/" + name, request -> behaviour.answer(request, requests.getAndIncrement()));
    return S3Location.parse(name + "/a");
  }

  private static void reply(HttpExchange request, int status, String body) throws IOException {
    request.sendResponseHeaders(status, body.length());
    request.getResponseBody().write(body.getBytes(UTF_8));
    request.close();
  }
}
