package io.freshet.testbed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ShippedLibrariesTest {
  /** Otherwise bin/package fails. Give the library one version in the root's pom.xml. */
  @Test
  void theTestbedRunsTheVersionsThatThePackageShips() throws IOException {
    Path shipped = Path.of("../cli/target/classpath");
    assumeTrue(Files.exists(shipped), "Maven lists them only when it packages");
    Splitter jars = Splitter.on(':');
    assertThat(jars.split(Files.readString(shipped)))
        .filteredOn(jar -> !Path.of(jar).getFileName().toString().startsWith("freshet-"))
        .isNotEmpty()
        .isSubsetOf(jars.splitToList(System.getProperty("java.class.path")));
  }
}
