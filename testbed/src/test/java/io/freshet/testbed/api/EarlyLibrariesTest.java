package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class EarlyLibrariesTest {
  @Test
  void nodeNeedsNoWorkingDiskForItsFirstCompression(@TempDir Path dir) throws IOException {
    try (LocalCluster cluster =
        LocalCluster.builder(dir)
            .nodes(1)
            .yaml("{owner: a, groups: {a: {fields: {title: text}}}}")
            .jvmOptions("-Xmx512m")
            .start()) {
      assertThat(
              Files.readAllLines(Path.of("/proc/" + cluster.handles().getFirst().pid() + "/maps")))
          .filteredOn(mapping -> mapping.contains("libzstd-jni"))
          .isNotEmpty();
    }
  }
}
