package io.freshet.sources.postgres.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.ItemId;
import io.freshet.sources.postgres.catalog.ServerText;
import io.freshet.sources.postgres.catalog.Table;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction has done to one row so far.
 *
 * @param ordinal that of its last change
 * @param values as in {@link Table.Tuple}; null if the row is deleted
 * @param isNew whether it was inserted, or came from another id
 * @param lacksBase whether the values that it leaves out are not the ones that staging holds
 * @param child in a child table, the row's key, or empty for all of the item's rows
 */
record HeldChange(
    ItemId id,
    int group,
    long ordinal,
    @Nullable Object @Nullable [] values,
    boolean isNew,
    boolean lacksBase,
    @Nullable String child) {
  HeldChange(
      ItemId id,
      int group,
      long ordinal,
      @Nullable Object @Nullable [] values,
      boolean isNew,
      boolean lacksBase) {
    this(id, group, ordinal, values, isNew, lacksBase, null);
  }

  static HeldChange ofChild(
      ItemId id,
      int group,
      long ordinal,
      String key,
      @Nullable Object @Nullable [] values,
      boolean lacksBase) {
    return new HeldChange(id, group, ordinal, values, false, lacksBase, key);
  }

  /** Has all of an item's rows in a child table read again. */
  static HeldChange ofAllChildren(ItemId id, int group, long ordinal) {
    return ofChild(id, group, ordinal, "", null, false);
  }

  boolean isOfAllChildren() {
    return "".equals(child);
  }

  static HeldChange deletion(ItemId id, int group, long ordinal) {
    return new HeldChange(id, group, ordinal, null, false, false);
  }

  boolean deletes() {
    return values == null;
  }

  /** One change with the effect of both. */
  HeldChange after(HeldChange earlier) {
    if (values == null || isNew || earlier.values == null) {
      return new HeldChange(id, group, ordinal, values, isNew, lacksBase);
    }
    @Nullable Object[] merged = values.clone();
    for (int i = 0; i < merged.length; i++) {
      merged[i] = Table.UNCHANGED.equals(merged[i]) ? earlier.values[i] : merged[i];
    }
    return new HeldChange(
        id, group, ordinal, merged, earlier.isNew, lacksBase || earlier.lacksBase);
  }

  /** About what it takes on the heap. */
  long weight() {
    return 200 + (values == null ? 0 : Table.weightOf(values));
  }

  void write(DataOutputStream out) throws IOException {
    out.writeUTF(id.toString());
    out.writeInt(group);
    out.writeLong(ordinal);
    out.writeInt(values == null ? -1 : values.length);
    for (int i = 0; values != null && i < values.length; i++) {
      switch (values[i]) {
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
    out.writeBoolean(isNew);
    out.writeBoolean(lacksBase);
    out.writeBoolean(child != null);
    if (child != null) {
      out.writeUTF(child);
    }
  }

  static HeldChange read(DataInputStream in) throws IOException {
    ItemId id = ItemId.of(in.readUTF());
    int group = in.readInt();
    long ordinal = in.readLong();
    int count = in.readInt();
    @Nullable Object[] values = count < 0 ? null : new Object[count];
    for (int i = 0; values != null && i < count; i++) {
      values[i] =
          switch (in.readByte()) {
            case 'n' -> null;
            case 'u' -> Table.UNCHANGED;
            case 't' -> new String(in.readNBytes(in.readInt()), UTF_8);
            default -> new ServerText.Unreadable(in.readUTF(), "");
          };
    }
    return new HeldChange(
        id,
        group,
        ordinal,
        values,
        in.readBoolean(),
        in.readBoolean(),
        in.readBoolean() ? in.readUTF() : null);
  }
}
