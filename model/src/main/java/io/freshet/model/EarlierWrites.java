package io.freshet.model;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The highest writes of a group that its cell does not hold: those of the id's ended items, and
 * those that a 404 has passed. They are kept for a time of {@code serve} or a link to a ban, which
 * binds the present item until a value of its own states that field.
 *
 * @param writes none of them passes another, and the one that binds first comes first
 * @param binding the times and links that bind the present item. A link has one name, even among
 *     children
 * @param isUnread whether the item is hidden for a value that was announced or refused, and never
 *     read
 */
public record EarlierWrites(List<Write> writes, Fields binding, boolean isUnread) {
  public static final EarlierWrites NONE = new EarlierWrites(List.of(), Fields.EMPTY, false);

  /** The key of a write that is not of one child. No child has it. */
  public static final String WHOLE = "";

  private static final List<Kind> KINDS = List.of(Kind.values());

  /** Its order is stored. */
  public enum Kind {
    /** A value, or the stated delete of a row or a child. */
    VALUE,
    ANNOUNCEMENT,
    /** A dead letter's hold, whose version ends in that letter's stamp. */
    HOLD,
    NOT_FOUND,
    /** Says that an earlier release may have kept a value under this version, which is a 404's. */
    UNDATED,
    /** A value that came late, and may be newer than an {@link #UNDATED} one that differs. */
    DOUBT
  }

  /**
   * @param life null unless a source has named it
   * @param key the child's, or only a hash of that if it has no fields; or {@link #WHOLE}
   * @param fields the value's times and links. A link is {@link Fields.Marker#CLEAR} once its
   *     parent was found to be harmless. A field that can hide is {@link Fields.Marker#KEEP} if the
   *     write says nothing of it
   */
  public record Write(Kind kind, @Nullable Life life, Version version, String key, Fields fields) {
    /** A write of the whole group that has no fields. */
    public Write(Kind kind, @Nullable Life life, Version version) {
      this(kind, life, version, WHOLE, Fields.EMPTY);
    }

    public Write with(Fields other) {
      return new Write(kind, life, version, key, other);
    }

    public Write at(Version other) {
      return new Write(kind, life, other, key, fields);
    }

    public boolean isDebt() {
      return kind == Kind.ANNOUNCEMENT || kind == Kind.HOLD || kind == Kind.DOUBT;
    }

    public boolean states(int field) {
      return fields.get(field) != Fields.Marker.KEEP;
    }

    /** The ids of the fields that it does not {@linkplain #states state}, in a new set. */
    public BitSet unstated() {
      BitSet unstated = new BitSet();
      @Nullable Object[] values = fields.toArray(0);
      for (int field = 0; field < values.length; field++) {
        unstated.set(field, values[field] == Fields.Marker.KEEP);
      }
      return unstated;
    }

    public boolean isWholeValue() {
      return kind == Kind.VALUE && key.equals(WHOLE);
    }
  }

  public boolean isEmpty() {
    return writes.isEmpty();
  }

  /** Whether anything in them may hide the present item. */
  public boolean binds() {
    return isUnread || !binding.equals(Fields.EMPTY);
  }

  /** The same writes with other fields, as when those have other ids. */
  public EarlierWrites withFields(UnaryOperator<Fields> edit) {
    return new EarlierWrites(
        writes.stream().map(write -> write.with(edit.apply(write.fields))).toList(),
        edit.apply(binding),
        isUnread);
  }

  /** The same writes with their versions counted in another way, which must keep their order. */
  public EarlierWrites withVersions(UnaryOperator<Version> counting) {
    return new EarlierWrites(
        writes.stream().map(write -> write.at(counting.apply(write.version))).toList(),
        binding,
        isUnread);
  }

  void writeTo(ByteWriter out) {
    out.varint(writes.size());
    for (Write write : writes) {
      Life life = write.life;
      out.varint(KINDS.indexOf(write.kind)).varint(life == null ? 0 : 1);
      if (life != null) {
        life.start().writeTo(out);
      }
      write.version.writeTo(out);
      out.string(write.key).sized(write.fields.bytes());
    }
    out.sized(binding.bytes()).varint(isUnread ? 1 : 0);
  }

  static EarlierWrites readFrom(ByteReader in) {
    List<Write> writes = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      writes.add(
          new Write(
              KINDS.get(in.varint32()),
              in.varint() == 0 ? null : new Life(Version.readFrom(in)),
              Version.readFrom(in),
              in.string(),
              Fields.wrap(in.sized())));
    }
    return new EarlierWrites(List.copyOf(writes), Fields.wrap(in.sized()), in.varint() != 0);
  }
}
