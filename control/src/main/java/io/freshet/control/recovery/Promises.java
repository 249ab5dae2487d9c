package io.freshet.control.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.InvalidProtocolBufferException;
import io.freshet.control.node.CheckedFile;
import io.freshet.control.node.LocalLayout;
import io.freshet.control.wire.Promise;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The last recovery that this node has promised to an attempt, in memory and on its disk. */
public final class Promises {
  private static final String NAME = "recovery";

  private final Environment env;
  private final LocalLayout local;
  private final CheckedFile file;
  private final Executor worker;
  private Promise last;

  /** Make it before the node takes any message. It blocks. */
  public Promises(Environment env, LocalLayout local) {
    this.env = env;
    this.local = local;
    file = new CheckedFile(env.disk(), NAME);
    worker = env.workers().serial(NAME);
    byte[] stored = file.read();
    try {
      last = stored == null ? Promise.getDefaultInstance() : Promise.parseFrom(stored);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("the file " + NAME + " is not a promise", e);
    }
    env.rpc().reachRecovery(last.getRecovery());
  }

  /** Says whether the promise is given and fsynced. It never fails. */
  CompletableFuture<Boolean> give(Promise asked) {
    long number = asked.getRecovery();
    if (!local.latest().exists()
        || number < env.rpc().recovery()
        || number <= local.latest().recovery()
        || (number == last.getRecovery() && !asked.equals(last))) {
      return completedFuture(false);
    }
    last = asked;
    env.rpc().reachRecovery(number);
    return Futures.run(env.loop(), worker, () -> file.write(asked.toByteArray()))
        .handle((_, failure) -> failure == null);
  }
}
