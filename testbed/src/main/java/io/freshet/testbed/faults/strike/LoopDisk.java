package io.freshet.testbed.faults.strike;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A small file system in a file, which a trial may fill or freeze without harm to any other. */
public final class LoopDisk implements AutoCloseable {
  private final Path image;
  private final Path folder;
  private final Thread removeAtExit = new Thread(this::remove);

  /** Whether this process may mount one. */
  public static boolean canBeMade() {
    return Files.isWritable(Path.of("/dev/loop-control")) && new UnixSystem().getUid() == 0;
  }

  public LoopDisk(Path dir) throws IOException {
    image = dir.resolve("small-disk.img");
    folder = Files.createDirectory(dir.resolve("small-disk"));
    Disks.run(List.of("mkfs.ext4", "-q", "-F", "-m0", Files.createFile(image).toString(), "1G"));
    Disks.run(List.of("mount", "-o", "loop", image.toString(), folder.toString()));
    Runtime.getRuntime().addShutdownHook(removeAtExit);
  }

  public Path folder() {
    return folder;
  }

  /** Makes every write to the file system of this folder wait, or lets them go on. */
  static void freeze(Path folder, boolean frozen) throws IOException {
    Disks.run(List.of("fsfreeze", frozen ? "--freeze" : "--unfreeze", folder.toString()));
  }

  @Override
  public void close() throws IOException {
    Runtime.getRuntime().removeShutdownHook(removeAtExit);
    Disks.run(List.of("umount", folder.toString()));
    Files.delete(image);
  }

  /** A process that waits for a frozen file system cannot even be killed, so it is thawed first. */
  private void remove() {
    try {
      Disks.run(
          List.of(
              "sh", "-c", "fsfreeze --unfreeze \"$0\"; umount --lazy \"$0\"", folder.toString()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
