package io.freshet.testbed.faults.strike;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sun.security.auth.module.UnixSystem;
import io.freshet.cli.CommandException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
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
          flipBit(files.get(random.nextInt(files.size())));
          damaged++;
        }
      }
    }
    return damaged;
  }

  static void flipBit(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  /** RocksDB's tables below a folder. */
  static List<Path> tables(Path stores) throws IOException {
    return filesWithContent(stores).stream().filter(it -> it.toString().endsWith(".sst")).toList();
  }

  /** Acts on each folder in this one. Permissions do not bind root, which needs an attribute. */
  static void allowNewFiles(Path folder, boolean allowed) throws IOException {
    boolean root = new UnixSystem().getUid() == 0;
    List<String> command =
        Lists.newArrayList(
            root ? "chattr" : "chmod", root ? (allowed ? "-i" : "+i") : (allowed ? "u+w" : "u-w"));
    try (Stream<Path> entries = Files.list(folder)) {
      entries.map(Path::toString).forEach(command::add);
    }
    run(command);
  }

  /** Lets a process write to no file, by a soft limit on their size. Only Linux can. */
  static void allowWrites(long pid, boolean allowed) throws IOException {
    run(List.of("prlimit", "--pid=" + pid, allowed ? "--fsize=unlimited:" : "--fsize=0:"));
  }

  static void run(List<String> command) throws IOException {
    if (new ProcessBuilder(command).inheritIO().start().onExit().join().exitValue() != 0) {
      throw new CommandException(command + " failed, so the fault did not happen");
    }
  }

  /** The files in shared memory that a node's process has open. Only Linux has such. */
  static List<Path> openInMemory(long pid) throws IOException {
    Path open = Path.of("/proc", Long.toString(pid), "fd");
    List<Path> found = new ArrayList<>();
    try (Stream<Path> links = Files.exists(open) ? Files.list(open) : Stream.empty()) {
      for (Path link : links.toList()) {
        try {
          found.add(Files.readSymbolicLink(link));
        } catch (NoSuchFileException closed) {
          // The node keeps its note open, so this was another file.
        }
      }
    }
    return found.stream().filter(file -> file.startsWith("/dev/shm")).distinct().toList();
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
