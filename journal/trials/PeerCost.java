import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.freshet.runtime.*;
import io.freshet.runtime.network.PeerTls;
import io.freshet.runtime.system.*;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.locks.LockSupport;

/** The CPU of a call between two nodes over TLS. Arguments: credentials, a folder, a port, bytes, calls a second. */
public class PeerCost {
  static final Rpc.Method<BytesValue, BytesValue> ECHO = new Rpc.Method<>("echo", BytesValue.parser(), BytesValue.parser());

  public static void main(String[] a) throws Exception {
    Path tls = Path.of(a[0]);
    int port = Integer.parseInt(a[2]), rate = Integer.parseInt(a[4]);
    Environment[] nodes = new Environment[2];
    for (int i = 0; i < 2; i++) {
      nodes[i] = SystemRuntime.start(new RuntimeSettings(new NodeId("127.0.0.1:" + (port + i)),
              new InetSocketAddress("127.0.0.1", port + i), Path.of(a[1], "n" + i),
              PeerTls.fromPem(tls.resolve("ca.pem"), tls.resolve("node.pem"), tls.resolve("node.key"))),
          new SimpleMeterRegistry(), EnumSet.allOf(Defence.class), e -> {}).environment();
    }
    nodes[1].rpc().serve(ECHO, (_, in) -> java.util.concurrent.CompletableFuture.completedFuture(BytesValue.getDefaultInstance()));
    BytesValue body = BytesValue.of(ByteString.copyFrom(new byte[Integer.parseInt(a[3])]));
    var os = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    for (int seconds : new int[] {0, 3, 7, 5}) {
      long cpu = os.getProcessCpuTime(), loops = loopNanos(), start = System.nanoTime();
      int calls = Math.max(1, rate * seconds);
      for (int i = 0; i < calls; i++) {
        LockSupport.parkNanos(start + i * 1_000_000_000L / rate - System.nanoTime());
        nodes[0].rpc().call(nodes[1].self(), ECHO, body, Duration.ofSeconds(9)).join();
      }
      System.out.printf("| %ds: process %d, loops %d ", seconds, (os.getProcessCpuTime() - cpu) / calls / 1000, (loopNanos() - loops) / calls / 1000);
    }
    System.out.println();
    Runtime.getRuntime().halt(0);
  }

  static long loopNanos() {
    return Thread.getAllStackTraces().keySet().stream().filter(t -> t.getName().startsWith("freshet-loop"))
        .mapToLong(t -> ManagementFactory.getThreadMXBean().getThreadCpuTime(t.threadId())).sum();
  }
}
