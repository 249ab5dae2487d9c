package io.freshet.sources.resolve;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.LifeVersion;
import io.freshet.model.Version;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.wire.HotQuestion;
import io.freshet.sources.wire.HotReply;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a question about a hot item to the node that resolves its shard. That one has the shard's
 * part of the primary's budget, and makes one request for all gateways.
 */
public final class HotQuestions {
  private static final Rpc.Method<HotQuestion, HotReply> ASK =
      new Rpc.Method<>("sources.hot", HotQuestion.parser(), HotReply.parser());

  /** Finds the node that resolves an item's or a parent's debts. */
  public interface Resolvers {
    @Nullable NodeId of(int group, ItemId id);
  }

  private final Environment environment;
  private final Resolvers resolvers;
  private final Supplier<Map<Integer, Lookup>> lookups;

  /**
   * @param lookups by group, those that are running now
   */
  public HotQuestions(
      Environment environment, Resolvers resolvers, Supplier<Map<Integer, Lookup>> lookups) {
    this.environment = environment;
    this.resolvers = resolvers;
    this.lookups = lookups;
  }

  /** Call it on the loop. */
  public void serve() {
    environment
        .rpc()
        .serve(
            ASK,
            (_, question) ->
                askHere(question.getGroup(), decode(question)).thenApply(HotQuestions::encode));
  }

  CompletableFuture<Lookup.Reply> ask(int group, Lookup.Question question) {
    Rpc rpc = environment.rpc();
    NodeId resolver = resolvers.of(group, question.id());
    return (resolver == null || resolver.equals(rpc.self()))
        ? askHere(group, question)
        : rpc.call(resolver, ASK, encode(group, question), HotItems.LONGEST_WAIT)
            .thenApplyAsync(HotQuestions::decode, Thread::startVirtualThread);
  }

  private CompletableFuture<Lookup.Reply> askHere(int group, Lookup.Question question) {
    Lookup lookup = lookups.get().get(group);
    return lookup == null
        ? failedFuture(new UnavailableException("this node does not run that lookup yet"))
        : lookup.askAboutHot(question);
  }

  private static HotQuestion encode(int group, Lookup.Question question) {
    return HotQuestion.newBuilder()
        .setGroup(group)
        .setId(ByteString.copyFrom(question.id().utf8()))
        .setLife(bytesOfLife(question.announced().life()))
        .setVersion(bytesOf(question.announced().version()))
        .build();
  }

  private static HotReply encode(Lookup.Reply reply) {
    Found found = reply.found();
    HotReply.Builder encoded =
        HotReply.newBuilder()
            .setLife(bytesOfLife(found.life()))
            .setVersion(bytesOf(found.version()))
            .setSaysDeleted(found.saysDeleted())
            .setIsPrimarys(reply.isPrimarys())
            .setConfiguration(reply.configuration());
    if (found.fields() != null) {
      encoded.setFields(ByteString.copyFrom(found.fields().bytes()));
    }
    return encoded.build();
  }

  private static Lookup.Question decode(HotQuestion question) {
    return new Lookup.Question(
        ItemId.fromUtf8(question.getId().toByteArray()),
        new LifeVersion(
            lifeIn(question.getLife()), requireNonNull(versionIn(question.getVersion()))),
        Duration.ZERO);
  }

  private static Lookup.Reply decode(HotReply reply) {
    Fields fields = reply.hasFields() ? Fields.wrap(reply.getFields().toByteArray()) : null;
    return new Lookup.Reply(
        new Found(
            versionIn(reply.getVersion()), fields, reply.getSaysDeleted(), lifeIn(reply.getLife())),
        reply.getIsPrimarys(),
        reply.getConfiguration());
  }

  private static ByteString bytesOfLife(@Nullable Life life) {
    return bytesOf(life == null ? null : life.start());
  }

  private static ByteString bytesOf(@Nullable Version version) {
    ByteWriter out = new ByteWriter(16);
    if (version != null) {
      version.writeTo(out);
    }
    return out.toByteString();
  }

  private static @Nullable Life lifeIn(ByteString bytes) {
    Version start = versionIn(bytes);
    return start == null ? null : new Life(start);
  }

  private static @Nullable Version versionIn(ByteString bytes) {
    return bytes.isEmpty() ? null : Version.readFrom(new ByteReader(bytes));
  }
}
