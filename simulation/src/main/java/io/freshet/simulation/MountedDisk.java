package io.freshet.simulation;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import io.freshet.runtime.Disk;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.ScratchFile;
import io.freshet.runtime.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The disk as one process sees it. Once that process is gone, every call fails. */
final class MountedDisk implements Disk {

  private final SimulatedDisk device;
  private final DiskImage image;
  private final Set<String> openStores = new HashSet<>();
  private boolean mounted = true;

  MountedDisk(SimulatedDisk device, DiskImage image) {
    this.device = device;
    this.image = image;
  }

  @Override
  public AppendFile create(String name) {
    beforeWriteThatNeedsSpace();
    FileContent file = new FileContent();
    image.files.put(name, file);
    return new AppendFile() {
      private boolean closed;

      @Override
      public void append(ByteBuffer bytes) {
        beforeUse();
        if (device.isFull()) {
          file.append(bytes.slice(bytes.position(), device.drawShortWrite(bytes.remaining())));
          throw noSpace();
        }
        file.append(bytes);
      }

      @Override
      public void sync() {
        beforeUse();
        if (device.doSyncsFail()) {
          throw failure("Input/output error");
        }
        file.sync();
      }

      @Override
      public void close() {
        closed = true;
      }

      private void beforeUse() {
        if (closed) {
          throw failure(name + " is closed");
        }
        beforeWrite();
      }
    };
  }

  @Override
  public byte @Nullable [] read(String name) {
    checkMounted();
    FileContent file = image.files.get(name);
    if (file != null && file.unreadableFrom < file.length()) {
      throw failure("Input/output error");
    }
    return file == null ? null : file.read();
  }

  @Override
  public Salvage salvage(String name) {
    checkMounted();
    FileContent file = requireNonNull(image.files.get(name), name);
    byte[] bytes = file.read();
    Arrays.fill(bytes, Math.min(file.unreadableFrom, bytes.length), bytes.length, (byte) 0);
    return new Salvage(bytes, file.unreadableFrom >= bytes.length);
  }

  @Override
  public void link(String name, String second) {
    beforeWrite();
    image.files.computeIfAbsent(second, _ -> image.files.get(name));
  }

  @Override
  public void replace(String name, byte[] content) {
    beforeWriteThatNeedsSpace();
    image.files.put(name, FileContent.of(content));
  }

  @Override
  public List<String> list(String folder) {
    checkMounted();
    String prefix = folder.isEmpty() ? "" : folder + "/";
    return Stream.concat(image.files.keySet().stream(), image.stores.keySet().stream())
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()).split("/", 2)[0])
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public void delete(String name) {
    beforeWrite();
    Predicate<String> inside = other -> other.equals(name) || other.startsWith(name + "/");
    verify(openStores.stream().noneMatch(inside), "%s is deleted while a store is open", name);
    image.files.keySet().removeIf(inside);
    image.stores.keySet().removeIf(inside);
  }

  @Override
  public KeyValueStore openStore(String name) {
    checkMounted();
    adoptFiles(name);
    if (!image.stores.containsKey(name)) {
      beforeWriteThatNeedsSpace();
    }
    verify(openStores.add(name), "the store %s is opened twice", name);
    StoreContent content = image.stores.computeIfAbsent(name, _ -> new StoreContent());
    return new SimulatedStore(this, content, () -> openStores.remove(name));
  }

  @Override
  public byte @Nullable [] peek(String store, byte[] key) {
    checkMounted();
    adoptFiles(store);
    if (!image.stores.containsKey(store)) {
      throw new StoreException(store + " is missing", new IOException(), true);
    }
    try (KeyValueStore open = openStore(store)) {
      return open.get(key);
    }
  }

  /** A folder that holds another store's files is a store. */
  private void adoptFiles(String name) {
    FileContent file = image.files.remove(name + "/" + StoreContent.FILE);
    if (file != null) {
      verify(image.stores.put(name, StoreContent.ofFile(file.read())) == null, "%s exists", name);
    }
  }

  @Override
  public Path folder(String name) {
    throw new UnsupportedOperationException("a simulated disk has no real folders");
  }

  @Override
  public ScratchFile scratch() {
    beforeWriteThatNeedsSpace();
    return new SimulatedScratch(this);
  }

  @Override
  public long freeBytes() {
    return device.freeBytes();
  }

  @Override
  public Note note(String name) {
    return new Note() {
      @Override
      public byte[] read() {
        return device.notes().getOrDefault(name, new byte[0]);
      }

      @Override
      public void write(byte[] content) {
        if (mounted) {
          device.notes().put(name, content);
        }
      }
    };
  }

  void unmount() {
    mounted = false;
  }

  void checkMounted() {
    if (!mounted) {
      throw failure("the process is gone");
    }
  }

  void beforeWriteThatNeedsSpace() {
    beforeWrite();
    if (device.isFull()) {
      throw noSpace();
    }
  }

  void beforeWriteToStore() {
    beforeWriteThatNeedsSpace();
    checkStoresWork();
  }

  void checkStoresWork() {
    if (device.areStoresBroken()) {
      throw new StoreException("Input/output error", new IOException(), false);
    }
  }

  void beforeWrite() {
    checkMounted();
    device.beforeWrite();
    checkMounted();
  }

  private static UncheckedIOException noSpace() {
    return failure("No space left on device");
  }

  static UncheckedIOException failure(String message) {
    return new UncheckedIOException(message, new IOException(message));
  }
}
