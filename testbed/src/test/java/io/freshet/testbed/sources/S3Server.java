package io.freshet.testbed.sources;

import io.freshet.cli.Main;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A real SeaweedFS on loopback, which checks signatures, with one bucket. */
final class S3Server implements AutoCloseable {
  static final String BUCKET = "quill";
  static final String KEY = "testkey";
  static final String SECRET = "testsecret";

  private final ServerProcess process = new ServerProcess("s3");
  private final int port = ServerProcess.freePort();
  private final ProcessBuilder command;
  private final S3Client client =
      S3Client.builder()
          .endpointOverride(URI.create(url()))
          .region(Region.US_EAST_1)
          .credentialsProvider(
              StaticCredentialsProvider.create(AwsBasicCredentials.create(KEY, SECRET)))
          .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
          .forcePathStyle(true)
          .build();

  S3Server() throws IOException {
    Files.writeString(
        process.folder.resolve("s3.json"),
        """
        {"identities": [{"name": "test", "actions": ["Admin"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
        """
            .formatted(KEY, SECRET));
    command =
        new ProcessBuilder(
            "weed",
            "server",
            "-dir=.",
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-master.telemetry=false",
            "-master.volumeSizeLimitMB=256",
            "-volume.max=32",
            "-volume.minFreeSpace=0",
            "-s3",
            "-s3.config=s3.json",
            "-s3.port=" + port,
            "-s3.port.grpc=" + ServerProcess.freePort(),
            "-s3.port.iceberg=0",
            "-s3.localSocket=" + process.folder.resolve("s3.sock"),
            "-filer.localSocket=" + process.folder.resolve("filer.sock"));
    for (String part : List.of("master", "volume", "filer")) {
      command.command().add("-" + part + ".port=" + ServerProcess.freePort());
      command.command().add("-" + part + ".port.grpc=" + ServerProcess.freePort());
    }
    process.start(command, this::takesWrites);
  }

  static boolean isInstalled() {
    return List.of(System.getenv("PATH").split(":")).stream()
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, "weed")));
  }

  private boolean takesWrites() {
    try {
      if (client.listBuckets().buckets().isEmpty()) {
        client.createBucket(request -> request.bucket(BUCKET));
      }
      put("ready", new byte[1 << 16]);
      return true;
    } catch (SdkException notYet) {
      return false;
    }
  }

  int port() {
    return port;
  }

  String url() {
    return "http://127.0.0.1:" + port;
  }

  /** For a node. Nothing of the machine's own may lead it to a real bucket. */
  static String[] jvmOptions(String endpoint, String secret) {
    return new String[] {
      "-Xmx768m",
      "-Daws.disableEc2Metadata=true",
      "-Daws.region=us-east-1",
      "-Daws.endpointUrlS3=" + endpoint,
      "-Daws.accessKeyId=" + KEY,
      "-Daws.secretAccessKey=" + secret
    };
  }

  /** The {@code freshet} command, with these of AWS's variables and none of the machine's. */
  static ProcessBuilder command(
      Path dir, Map<String, String> settings, String urls, String... arguments) {
    ProcessBuilder command = ServerProcess.java("-XX:TieredStopAtLevel=1", Main.class.getName());
    command.command().addAll(List.of(arguments));
    command.command().add("--url=" + urls);
    Map<String, String> environment = command.environment();
    environment.keySet().removeIf(name -> name.startsWith("AWS_"));
    environment.put("AWS_EC2_METADATA_DISABLED", "true");
    environment.put("AWS_CONFIG_FILE", dir.resolve("aws-config").toString());
    environment.put("AWS_SHARED_CREDENTIALS_FILE", dir.resolve("aws-credentials").toString());
    environment.put("LC_ALL", "C.UTF-8");
    environment.putAll(settings);
    return command;
  }

  void put(String key, byte[] content) {
    client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(content));
  }

  void delete(String key) {
    client.deleteObject(request -> request.bucket(BUCKET).key(key));
  }

  List<S3Object> objects(String prefix) {
    return client
        .listObjectsV2Paginator(request -> request.bucket(BUCKET).prefix(prefix))
        .contents()
        .stream()
        .toList();
  }

  @Override
  public void close() {
    client.close();
    process.close();
  }
}
