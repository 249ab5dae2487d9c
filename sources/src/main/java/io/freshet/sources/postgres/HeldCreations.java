package io.freshet.sources.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.Version;
import io.freshet.sources.support.Context;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The owner's rows of a transaction, from its first creation on. They wait for the commit, so that
 * no new item is served without what the same transaction gave its other groups.
 */
final class HeldCreations implements AutoCloseable {
  private static final long MAX_IN_MEMORY = 4 << 20;

  private final List<LoggedRow> rows = new ArrayList<>();
  private final ScratchFile file;
  private long weight;
  private long filed;

  HeldCreations(Context context) {
    file = new ScratchFile(context);
  }

  boolean isEmpty() {
    return rows.isEmpty();
  }

  void hold(LoggedRow row) throws IOException {
    if (weight > MAX_IN_MEMORY) {
      DataOutputStream out = file.append();
      for (LoggedRow held : rows) {
        write(held, out);
      }
      out.flush();
      filed += rows.size();
      rows.clear();
      weight = 0;
    }
    rows.add(row);
    weight += row.row().weight();
  }

  /** Hands the rows over in their order. */
  void release(Lookahead next, LongFunction<Version> versions)
      throws IOException, InterruptedException {
    if (!file.isEmpty()) {
      DataInputStream in = file.readFromStart();
      for (; filed > 0; filed--) {
        next.add(read(in, rows.getFirst(), versions));
      }
      file.close();
    }
    for (LoggedRow row : rows) {
      next.add(row);
    }
    rows.clear();
    weight = 0;
  }

  private static void write(LoggedRow held, DataOutputStream out) throws IOException {
    out.writeLong(held.row().place().part(Epoch.ORDINAL_PART));
    out.writeBoolean(held.row().isCreation());
    out.writeBoolean(held.mustBeRead());
    for (Object value : held.row().values()) {
      switch (value) {
        case null -> out.writeByte('n');
        case String text -> {
          byte[] bytes = text.getBytes(UTF_8);
          out.writeByte('t');
          out.writeInt(bytes.length);
          out.write(bytes);
        }
        case ServerText.Unreadable unreadable -> {
          out.writeByte('x');
          out.writeUTF(unreadable.why());
        }
        default -> out.writeByte('u');
      }
    }
  }

  /**
   * @param sibling any row of the same table and transaction
   */
  private static LoggedRow read(
      DataInputStream in, LoggedRow sibling, LongFunction<Version> versions) throws IOException {
    Version version = versions.apply(in.readLong());
    boolean isCreation = in.readBoolean();
    boolean mustBeRead = in.readBoolean();
    @Nullable Object[] values = new Object[sibling.row().values().length];
    for (int i = 0; i < values.length; i++) {
      values[i] =
          switch (in.readByte()) {
            case 'n' -> null;
            case 'u' -> Table.UNCHANGED;
            case 't' -> new String(in.readNBytes(in.readInt()), UTF_8);
            default -> new ServerText.Unreadable(in.readUTF(), "");
          };
    }
    Table.Tuple row = new Table.Tuple(sibling.row().table(), version, values, isCreation);
    return new LoggedRow(row, sibling.xid(), mustBeRead);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
