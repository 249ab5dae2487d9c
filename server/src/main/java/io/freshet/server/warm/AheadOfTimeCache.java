package io.freshet.server.warm;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The JVM's record of a node's classes and hot methods, which {@code freshet train} puts beside the
 * jars. It fits one build of the JDK and one class path, and the JVM leaves it out elsewhere.
 */
public final class AheadOfTimeCache {
  public static final String NAME = "node.aot";

  private static final String OPTION = "AOTCache";

  private AheadOfTimeCache() {}

  /** The jars of a folder, in the order in which bin/freshet lists them. */
  public static String classPathOf(Path lib) throws IOException {
    try (Stream<Path> files = Files.list(lib)) {
      return files
          .map(Path::toString)
          .filter(file -> file.endsWith(".jar"))
          .sorted()
          .collect(Collectors.joining(File.pathSeparator));
    }
  }

  /** The JVM options that give a node the cache beside its first jar, if there is one. */
  public static List<String> optionsFor(String classPath) {
    Path cache = Path.of(classPath.split(File.pathSeparator, 2)[0]).resolveSibling(NAME);
    return Files.exists(cache) ? List.of("-XX:" + OPTION + "=" + cache) : List.of();
  }

  /** Whether this JVM was given a cache, and has found it to fit. */
  public static boolean isInUse() {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return !options.getVMOption(OPTION).getValue().isEmpty()
        && System.getProperty("java.vm.info").contains("sharing");
  }
}
