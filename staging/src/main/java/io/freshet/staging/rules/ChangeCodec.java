package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Child;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.LogEvent;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changes as they travel and stand in the log, and the decisions that come back. */
public final class ChangeCodec {
  private static final int PUT = 0;
  private static final int AMEND = 1;
  private static final int ANNOUNCE = 2;
  private static final int EXPECT = 3;
  private static final int ADD = 4;
  private static final int PATCH = 5;
  private static final int DELETE = 6;
  private static final int AS_OF = 7;
  private static final int REDERIVE = 8;
  private static final int RESTORE = 9;
  private static final int CREATE = 10;
  private static final int FOUND = 11;
  private static final int CORRECT = 12;
  private static final int WITHDRAW = 13;
  private static final int WITHHOLD = 14;
  private static final int REPLAY = 15;
  private static final int RELEASE = 16;
  private static final int ANNOUNCE_CREATION = 17;
  private static final int DELETE_LATEST = 18;
  private static final int RESTORE_CELL = 19;
  private static final int PLACED = 20;
  private static final int REMOVE = 21;
  private static final int FETCHED = 22;
  private static final int SEEN = 23;

  private static final int LOGGED = 24;
  private static final int OF_LIFE = 25;
  private static final int CHILDREN = 30;
  private static final int FORMER_ITEMS = 31;
  private static final int DATED_WITHDRAW = 32;
  private static final int DATED_SEEN = 33;

  private static final List<Outcome> OUTCOMES = List.of(Outcome.values());
  private static final List<Child.State> STATES = List.of(Child.State.values());
  private static final List<Extent> EXTENTS = List.of(Extent.values());

  private ChangeCodec() {}

  public static void write(ByteWriter out, Change change) {
    writeKind(out.sized(change.id().utf8()).varint(change.group()), change);
  }

  private static void writeKind(ByteWriter out, Change change) {
    switch (change) {
      case Change.Put put -> writeValue(out.varint(PUT), put);
      case Change.Amend amend -> writeValue(out.varint(AMEND), amend);
      case Change.Create create ->
          writeOptional(writeValue(out.varint(CREATE), create), create.over());
      case Change.Found found -> writeValue(out.varint(FOUND), found).varint(found.readAfter());
      case Change.Fetched reply ->
          reply.announced().writeTo(writeValue(out.varint(FETCHED), reply));
      case Change.Correct correct ->
          writeOptional(
              writeValue(out.varint(CORRECT), correct).varint(correct.fence()), correct.replaces());
      case Change.Withdraw withdraw -> {
        writeOptional(
            out.varint(withdraw.datedAt() == 0 ? WITHDRAW : DATED_WITHDRAW), withdraw.examined());
        writeOptional(out, withdraw.absentAt());
        if (withdraw.datedAt() != 0) {
          out.varint(withdraw.datedAt());
        }
      }
      case Change.Withhold withhold -> {
        withhold.version().writeTo(out.varint(WITHHOLD));
        out.varint(withhold.stamp());
      }
      case Change.Replay replay ->
          write(out.varint(REPLAY).varint(replay.stamp()), replay.change());
      case Change.AnnounceCreation creation -> {
        creation.version().writeTo(out.varint(ANNOUNCE_CREATION));
        writeOptional(out, creation.over());
      }
      case Change.DeleteLatest(_, _, Change.Place place) ->
          place.writeTo(out.varint(DELETE_LATEST));
      case Change.OfLife named -> {
        named.life().start().writeTo(out.varint(OF_LIFE));
        writeKind(out, named.change());
      }
      case Change.Placed(Change stated, Change.Place place, LogEvent log) when log != null -> {
        place.writeTo(out.varint(LOGGED));
        log.writeTo(out);
        writeKind(out, stated);
      }
      case Change.Placed placed -> {
        placed.place().writeTo(out.varint(PLACED));
        write(out, placed.change());
      }
      case Change.Remove remove ->
          remove.version().writeTo(out.varint(REMOVE).varint(remove.pardons() ? 1 : 0));
      case Change.Release release -> out.varint(RELEASE).varint(release.stamp());
      case Change.Announce announce -> announce.version().writeTo(out.varint(ANNOUNCE));
      case Change.Delete delete -> delete.version().writeTo(out.varint(DELETE));
      case Change.Expect expect -> {
        writeOptional(out.varint(EXPECT), expect.expected());
        out.sized(expect.fields().bytes()).varint(expect.once() == null ? 0 : 1);
        if (expect.once() != null) {
          write(out, expect.once());
        }
      }
      case Change.Add add -> write(out.varint(ADD).sized(add.amounts().bytes()), add.once());
      case Change.Patch patch ->
          write(out.varint(PATCH).sized(patch.fields().bytes()), patch.once());
      case Change.AsOf asOf -> out.varint(AS_OF).varint(asOf.fence()).sized(asOf.fields().bytes());
      case Change.Restore restore ->
          restore.version().writeTo(out.varint(RESTORE).sized(restore.fields().bytes()));
      case Change.RestoreCell saved ->
          writeOptional(
              out.varint(RESTORE_CELL).sized(Row.EMPTY.with(saved.cell()).bytes()),
              saved.deletedAt());
      case Change.Rederive _ -> out.varint(REDERIVE);
      case Change.Seen seen when seen.datedAt() != 0 ->
          out.varint(DATED_SEEN).varint(seen.datedAt());
      case Change.Seen _ -> out.varint(SEEN);
      case Change.FormerItems former -> {
        former.examined().writeTo(out.varint(FORMER_ITEMS));
        out.varint(former.items().size());
        former.items().forEach(item -> out.sized(item.utf8()));
      }
      case Change.Children some -> {
        some.version().writeTo(out.varint(CHILDREN));
        out.varint(some.children().size());
        for (Child child : some.children()) {
          child.version().writeTo(out.string(child.key()));
          out.varint(STATES.indexOf(child.state())).sized(child.fields().bytes());
        }
        writeOptional(out.varint(EXTENTS.indexOf(some.extent())), some.settled());
      }
    }
  }

  public static List<Change> readAll(ByteString encoded) {
    List<Change> changes = new ArrayList<>();
    ItemId id = null;
    for (ByteReader in = new ByteReader(encoded); in.hasMore(); ) {
      // An item's changes often follow one another, and an id is hashed when it is made.
      byte[] utf8 = in.sized();
      id = id != null && Arrays.equals(id.utf8(), utf8) ? id : ItemId.fromUtf8(utf8);
      changes.add(readKind(in, id, in.varint32()));
    }
    return changes;
  }

  public static Change read(ByteReader in) {
    ItemId id = ItemId.fromUtf8(in.sized());
    return readKind(in, id, in.varint32());
  }

  private static Change readKind(ByteReader in, ItemId id, int group) {
    int kind = in.varint32();
    return switch (kind) {
      case PUT, AMEND, CREATE, FOUND, FETCHED, CORRECT -> {
        Fields fields = fields(in);
        Version version = Version.readFrom(in);
        yield switch (kind) {
          case PUT -> new Change.Put(id, group, version, fields);
          case AMEND -> new Change.Amend(id, group, version, fields);
          case CREATE -> new Change.Create(id, group, version, fields, optionalVersion(in));
          case FOUND -> new Change.Found(id, group, version, fields, in.varint());
          case FETCHED -> new Change.Fetched(id, group, version, fields, Version.readFrom(in));
          default ->
              new Change.Correct(id, group, version, fields, in.varint(), optionalVersion(in));
        };
      }
      case WITHDRAW -> new Change.Withdraw(id, group, optionalVersion(in), optionalVersion(in));
      case WITHHOLD -> new Change.Withhold(id, group, Version.readFrom(in), in.varint());
      case REPLAY -> {
        long stamp = in.varint();
        yield new Change.Replay((Change.Versioned) read(in), stamp);
      }
      case ANNOUNCE_CREATION ->
          new Change.AnnounceCreation(id, group, Version.readFrom(in), optionalVersion(in));
      case DELETE_LATEST -> new Change.DeleteLatest(id, group, Change.Place.readFrom(in));
      case OF_LIFE -> {
        Life life = new Life(Version.readFrom(in));
        yield new Change.OfLife(readKind(in, id, group), life);
      }
      case LOGGED -> {
        Change.Place place = Change.Place.readFrom(in);
        LogEvent log = LogEvent.readFrom(in);
        yield new Change.Placed(readKind(in, id, group), place, log);
      }
      case PLACED -> {
        Change.Place place = Change.Place.readFrom(in);
        yield new Change.Placed(read(in), place);
      }
      case REMOVE -> {
        boolean pardons = in.varint() == 1;
        yield new Change.Remove(id, group, Version.readFrom(in), pardons);
      }
      case RELEASE -> new Change.Release(id, group, in.varint());
      case ANNOUNCE -> new Change.Announce(id, group, Version.readFrom(in));
      case DELETE -> new Change.Delete(id, group, Version.readFrom(in));
      case EXPECT ->
          new Change.Expect(
              id, group, optionalVersion(in), fields(in), in.varint() == 1 ? writerSeq(in) : null);
      case ADD -> new Change.Add(id, group, fields(in), writerSeq(in));
      case PATCH -> new Change.Patch(id, group, fields(in), writerSeq(in));
      case AS_OF -> new Change.AsOf(id, group, in.varint(), fields(in));
      case RESTORE -> {
        Fields fields = fields(in);
        yield new Change.Restore(id, group, Version.readFrom(in), fields);
      }
      case RESTORE_CELL ->
          new Change.RestoreCell(id, Row.wrap(in.sized()).cell(group), optionalVersion(in));
      case REDERIVE -> new Change.Rederive(id, group);
      case FORMER_ITEMS ->
          new Change.FormerItems(
              id,
              group,
              Version.readFrom(in),
              Stream.generate(() -> ItemId.fromUtf8(in.sized())).limit(in.varint32()).toList());
      case CHILDREN ->
          new Change.Children(
              id,
              group,
              Version.readFrom(in),
              Stream.generate(() -> child(in)).limit(in.varint32()).toList(),
              EXTENTS.get(in.varint32()),
              optionalVersion(in));
      case SEEN -> new Change.Seen(id, group);
      case DATED_SEEN -> new Change.Seen(id, group, in.varint());
      case DATED_WITHDRAW ->
          new Change.Withdraw(id, group, optionalVersion(in), optionalVersion(in), in.varint());
      default -> throw new IllegalStateException("unknown kind of change " + kind);
    };
  }

  public static void write(ByteWriter out, Decision decision) {
    writeOptional(out.varint(OUTCOMES.indexOf(decision.outcome())), decision.version());
    if (mayBeExplained(decision.outcome(), decision.version())) {
      out.string(requireNonNullElse(decision.reason(), ""));
    } else if (decision.outcome().isFailure()) {
      out.string(requireNonNull(decision.reason())).varint(decision.current() == null ? 0 : 1);
      if (decision.current() != null) {
        out.sized(decision.current().bytes());
      }
    }
  }

  public static WriteResult readResult(ByteReader in, int shard, long sequence) {
    Outcome outcome = OUTCOMES.get(in.varint32());
    Version version = optionalVersion(in);
    String reason =
        outcome.isFailure()
            ? in.string()
            : mayBeExplained(outcome, version) ? Strings.emptyToNull(in.string()) : null;
    Fields current = outcome.isFailure() && in.varint() == 1 ? fields(in) : null;
    long reflecting = outcome == Outcome.THROTTLED ? 0 : sequence;
    return new WriteResult(outcome, version, shard, reflecting, current, reason);
  }

  /** Passes over so many results, and gives the position after them. */
  public static int pastResults(ByteReader in, int count) {
    for (int left = count; left > 0; left--) {
      readResult(in, 0, 0);
    }
    return in.position();
  }

  /** A resend gets no version if its group has none, and also if another writer has made it. */
  private static boolean mayBeExplained(Outcome outcome, @Nullable Version version) {
    return outcome == Outcome.DUPLICATE && version == null;
  }

  private static ByteWriter writeValue(ByteWriter out, Change.Valued change) {
    change.version().writeTo(out.sized(change.fields().bytes()));
    return out;
  }

  private static void write(ByteWriter out, Change.WriterSeq once) {
    out.string(once.writer()).varint(once.seq());
  }

  private static Change.WriterSeq writerSeq(ByteReader in) {
    return new Change.WriterSeq(in.string(), in.varint());
  }

  private static void writeOptional(ByteWriter out, @Nullable Version version) {
    out.varint(version == null ? 0 : 1);
    if (version != null) {
      version.writeTo(out);
    }
  }

  private static @Nullable Version optionalVersion(ByteReader in) {
    return in.varint() == 1 ? Version.readFrom(in) : null;
  }

  private static Child child(ByteReader in) {
    return new Child(in.string(), Version.readFrom(in), STATES.get(in.varint32()), fields(in));
  }

  private static Fields fields(ByteReader in) {
    return Fields.wrap(in.sized());
  }
}
