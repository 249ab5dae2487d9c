package io.freshet.testbed.api;

import io.freshet.control.ClusterSettings;
import io.freshet.control.NodeSettings;
import io.freshet.control.Role;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.NodeId;
import io.freshet.server.Server;
import io.freshet.server.ServerSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** Zips the folders that a release wrote, and serves them again. */
final class KeptFolders {
  /** A lone node that answers searches. */
  record Serving(Server server, Caller caller) implements AutoCloseable {
    @Override
    public void close() {
      server.close();
    }
  }

  private KeptFolders() {}

  static void pack(Path folder, Path fixture) throws IOException {
    Files.createDirectories(fixture.getParent());
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(fixture));
        Stream<Path> files = Files.walk(folder)) {
      // RocksDB's LOG files are only its diary.
      for (Path file :
          files
              .filter(Files::isRegularFile)
              .filter(file -> !file.getFileName().toString().startsWith("LOG"))
              .sorted()
              .toList()) {
        zip.putNextEntry(new ZipEntry(folder.relativize(file).toString()));
        Files.copy(file, zip);
      }
    }
  }

  static Path unpack(Path fixture, Path parent) throws IOException {
    Path folder = parent.resolve(fixture.getFileName());
    try (ZipInputStream zip = new ZipInputStream(Files.newInputStream(fixture))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Path file = folder.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(zip, file);
      }
    }
    return folder;
  }

  /** A node keeps its name for its folder's life. A lone node never dials it. */
  static Serving serve(Path data, NodeId name, String yaml) throws Exception {
    int[] ports = SecureClusterTest.freePorts(2);
    String url = "http://127.0.0.1:" + ports[1];
    InetAddress loopback = InetAddress.getLoopbackAddress();
    Server server =
        Server.start(
            new ServerSettings(
                data,
                name,
                new InetSocketAddress(loopback, ports[0]),
                new InetSocketAddress(loopback, ports[1]),
                new NodeSettings(EnumSet.allOf(Role.class), "", url, List.of()),
                ClusterSettings.of(1).withConfiguration(Configuration.parse(yaml)),
                null,
                Duration.ZERO));
    Caller caller = new Caller(url);
    while (caller.send("POST", "/v1/search", "{}").status() != 200) {
      Thread.sleep(50);
    }
    return new Serving(server, caller);
  }
}
