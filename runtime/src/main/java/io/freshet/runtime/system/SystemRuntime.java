package io.freshet.runtime.system;

import io.freshet.runtime.Defence;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.disk.FileDisk;
import io.freshet.runtime.level.Level;
import io.freshet.runtime.memory.HeapShare;
import io.freshet.runtime.memory.MemoryBudget;
import io.freshet.runtime.network.SocketTransport;
import io.freshet.runtime.rpc.TransportRpc;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Set;
import java.util.function.Consumer;

/** A real node's environment, and everything behind it that must be closed. */
public final class SystemRuntime implements AutoCloseable {
  /**
   * The stores' cache and write buffers lie outside the heap, and take this part of its size. It is
   * small, since the rows in use are on the heap and the page cache has the rest.
   */
  private final NettyLoop loop;

  private final ThreadWorkers workers;
  private final FileDisk disk;
  private final Environment environment;

  private SystemRuntime(
      NettyLoop loop, ThreadWorkers workers, FileDisk disk, Environment environment) {
    this.loop = loop;
    this.workers = workers;
    this.disk = disk;
    this.environment = environment;
  }

  /**
   * Locks the data folder and listens for peers.
   *
   * @param onFailure told once, on a thread of its own, if the node stops itself; by then the loop
   *     runs nothing more
   * @throws UncheckedIOException if the folder or the address cannot be used
   */
  public static SystemRuntime start(
      RuntimeSettings settings,
      MeterRegistry meters,
      Set<Defence> defences,
      Consumer<Throwable> onFailure) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    FileDisk disk =
        FileDisk.open(settings.data(), settings.release(), HeapShare.STORES.of(heapBytes));
    NettyLoop loop = new NettyLoop(onFailure);
    try {
      Level level = new Level(settings.release(), disk.level(), disk::markLevel, loop);
      SocketTransport transport =
          new SocketTransport(
              settings.self(), level, loop, loop.eventLoop(), settings.tls(), meters);
      Rpc rpc = loop.compute(() -> TransportRpc.over(transport, loop, meters));
      transport.listen(settings.bind());
      ThreadWorkers workers = new ThreadWorkers(loop);
      Environment environment =
          new Environment(
              loop,
              workers,
              rpc,
              disk,
              new MemoryBudget(heapBytes, loop::nanoTime),
              meters,
              defences,
              level);
      return new SystemRuntime(loop, workers, disk, environment);
    } catch (RuntimeException failure) {
      loop.close();
      disk.close();
      throw failure;
    }
  }

  public Environment environment() {
    return environment;
  }

  /**
   * Stops the loop and its sockets, lets the workers finish, and closes the stores. Call it from a
   * thread that is none of theirs.
   */
  @Override
  public void close() {
    loop.close();
    workers.close();
    disk.close();
  }
}
