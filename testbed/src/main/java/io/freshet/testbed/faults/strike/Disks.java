package io.freshet.testbed.faults.strike;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.freshet.cli.CommandException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** What can happen to a node's data folder. */
public final class Disks {
  private static final long LARGEST_TO_FILL = 4L << 30;

  private Disks() {}

  public static void wipe(Path folder) throws IOException {
    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Copies the files that the target lacks. */
  static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Path target = to.resolve(from.relativize(file));
        if (Files.notExists(target)) {
          Files.copy(file, target);
        }
      }
    }
  }

  /** Puts a copy back as a block device would: files that have not changed keep their inodes. */
  static void rollBack(Path copy, Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.toList().reversed()) {
        Path old = copy.resolve(folder.relativize(file));
        if (Files.notExists(old) || (Files.isRegularFile(file) && Files.mismatch(file, old) >= 0)) {
          Files.delete(file);
        }
      }
    }
    copy(copy, folder);
  }

  /** Flips a bit in the middle of one file for each entry of the folder, and counts the files. */
  static int damage(Path folder, Random random) throws IOException {
    int damaged = 0;
    try (Stream<Path> entries = Files.list(folder)) {
      for (Path entry : entries.sorted().toList()) {
        List<Path> files = filesWithContent(entry);
        if (!files.isEmpty()) {
          Path file = files.get(random.nextInt(files.size()));
          byte[] bytes = Files.readAllBytes(file);
          bytes[bytes.length / 2] ^= 1;
          Files.write(file, bytes);
          damaged++;
        }
      }
    }
    return damaged;
  }

  private static List<Path> filesWithContent(Path root) throws IOException {
    try (Stream<Path> files =
        Files.find(root, Integer.MAX_VALUE, (_, file) -> file.isRegularFile() && file.size() > 0)) {
      return files.sorted().toList();
    }
  }

  /** Grows a file until its file system has no byte left. */
  static void fill(Path file) throws IOException {
    if (Files.getFileStore(file.getParent()).getTotalSpace() > LARGEST_TO_FILL) {
      throw new CommandException("--small-disk must name a file system of 4 GiB at most");
    }
    try (OutputStream out = Files.newOutputStream(file)) {
      byte[] block = new byte[1 << 20];
      while (true) {
        out.write(block);
      }
    } catch (IOException full) {
      // That was the aim.
    }
  }
}
