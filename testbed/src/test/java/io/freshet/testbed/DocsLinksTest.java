package io.freshet.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Every page and heading that the manual or the product points to exists. */
class DocsLinksTest {
  private static final Path ROOT = Path.of("..");
  private static final Pattern FENCED = Pattern.compile("(?ms)^ *```.*?^ *```");
  private static final Pattern LINK = Pattern.compile("]\\(([^)#:\\s]*)(?:#([^)\\s]+))?\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)$");
  private static final Pattern MENTION =
      Pattern.compile("(?:'([^'\\n]+)' in )?(docs/[\\w/-]+\\.md)(?:#([\\w-]+))?");

  @Test
  void linksInTheManualResolve() throws IOException {
    List<Path> pages = new ArrayList<>(filesUnder(ROOT.resolve("docs")));
    pages.removeIf(page -> !page.toString().endsWith(".md"));
    pages.add(ROOT.resolve("README.md"));
    List<String> broken = new ArrayList<>();
    int links = 0;
    for (Path page : pages) {
      for (MatchResult link : LINK.matcher(prose(page)).results().toList()) {
        links++;
        Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
        if (!exists(target, link.group(2))) {
          broken.add(page + ": " + link.group());
        }
      }
    }
    assertThat(links).isGreaterThan(pages.size());
    assertThat(broken).isEmpty();
  }

  @Test
  void pagesThatTheProductNamesExist() throws IOException {
    List<Path> files = new ArrayList<>();
    for (String folder : List.of("bin", "deploy")) {
      files.addAll(filesUnder(ROOT.resolve(folder)));
    }
    try (Stream<Path> modules = Files.list(ROOT)) {
      for (Path sources : modules.map(module -> module.resolve("src/main")).toList()) {
        if (Files.isDirectory(sources)) {
          files.addAll(filesUnder(sources));
        }
      }
    }
    List<String> broken = new ArrayList<>();
    int mentions = 0;
    for (Path file : files) {
      // Some resources are not text, and every byte is a character of ISO 8859-1.
      String text = Files.readString(file, StandardCharsets.ISO_8859_1);
      if (!text.contains("docs/")) {
        continue;
      }
      for (MatchResult mention : MENTION.matcher(text).results().toList()) {
        mentions++;
        String anchor = mention.group(1) == null ? mention.group(3) : anchorOf(mention.group(1));
        if (!exists(ROOT.resolve(mention.group(2)), anchor)) {
          broken.add(file + ": " + mention.group());
        }
      }
    }
    assertThat(mentions).isPositive();
    assertThat(broken).isEmpty();
  }

  private static boolean exists(Path target, @Nullable String anchor) throws IOException {
    return Files.exists(target) && (anchor == null || anchorsOf(target).contains(anchor));
  }

  private static Set<String> anchorsOf(Path page) throws IOException {
    Set<String> anchors = new HashSet<>();
    for (MatchResult heading : HEADING.matcher(prose(page)).results().toList()) {
      anchors.add(anchorOf(heading.group(1)));
    }
    return anchors;
  }

  /** The anchor that GitHub gives a heading. */
  private static String anchorOf(String heading) {
    return heading.strip().toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-');
  }

  private static String prose(Path page) throws IOException {
    return FENCED.matcher(Files.readString(page)).replaceAll("");
  }

  private static List<Path> filesUnder(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
