package io.freshet.testbed.faults.clients;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Lists;
import com.google.common.io.Files;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Searches the files of running nodes for words. */
public final class ByteSearch {
  private ByteSearch() {}

  /** Names each word that was found, with its file. */
  public static List<String> find(List<String> words, List<Path> folders) {
    List<String> found = new ArrayList<>();
    for (File file : Files.fileTraverser().breadthFirst(Lists.transform(folders, Path::toFile))) {
      String content = contentOf(file);
      words.stream().filter(content::contains).forEach(word -> found.add(word + " in " + file));
    }
    return found;
  }

  private static String contentOf(File file) {
    try {
      return new String(Files.toByteArray(file), ISO_8859_1);
    } catch (FileNotFoundException goneOrAFolder) {
      return "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
