package io.freshet.runtime.scope;

import io.freshet.runtime.Disk;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.ScratchFile;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One folder of a node's disk. */
final class ScopedDisk implements Disk {
  private final Disk disk;
  private final String prefix;

  ScopedDisk(Disk disk, String prefix) {
    this.disk = disk;
    this.prefix = prefix;
  }

  @Override
  public AppendFile create(String name) {
    return disk.create(prefix + name);
  }

  @Override
  public byte @Nullable [] read(String name) {
    return disk.read(prefix + name);
  }

  @Override
  public Salvage salvage(String name) {
    return disk.salvage(prefix + name);
  }

  @Override
  public void link(String name, String second) {
    disk.link(prefix + name, prefix + second);
  }

  @Override
  public void replace(String name, byte[] content) {
    disk.replace(prefix + name, content);
  }

  @Override
  public List<String> list(String folder) {
    return disk.list(prefix + folder);
  }

  @Override
  public void delete(String name) {
    disk.delete(prefix + name);
  }

  @Override
  public KeyValueStore openStore(String name) {
    return disk.openStore(prefix + name);
  }

  @Override
  public byte @Nullable [] peek(String store, byte[] key) {
    return disk.peek(prefix + store, key);
  }

  @Override
  public Path folder(String name) {
    return disk.folder(prefix + name);
  }

  @Override
  public ScratchFile scratch() {
    return disk.scratch();
  }

  @Override
  public long freeBytes() {
    return disk.freeBytes();
  }

  @Override
  public Note note(String name) {
    return disk.note(prefix.replace('/', '-') + name);
  }
}
