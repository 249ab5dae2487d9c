package io.freshet.sources.postgres.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.HexFormat;

/**
 * How a database's bytes become text. Where its encoding admits bytes that have no UTF-8 form, the
 * server's own conversion would fail a whole query or stream over one value, mapped or not. So such
 * a database is asked for its bytes as they are.
 *
 * @param raw whether the server converts nothing
 */
public record ServerText(Charset charset, boolean raw) {
  /** The text of a longer value is not read, since no field could hold it. */
  public static final int MAX_VALUE_BYTES = 8 << 20;

  /**
   * Stands for a value that cannot be read.
   *
   * @param hex its bytes, if they are few enough to be an id's
   */
  public record Unreadable(String why, String hex) {
    public static final Unreadable TOO_LONG =
        new Unreadable("its text is over " + (MAX_VALUE_BYTES >> 20) + " MiB", "");
  }

  private static final int MOST_BYTES_OF_A_KEY = 8192;

  /**
   * @param encoding PostgreSQL's name for it
   */
  static ServerText of(String encoding) {
    String name =
        switch (encoding) {
          case "SQL_ASCII" -> "UTF-8";
          case "LATIN3" -> "ISO-8859-3";
          case "ISO_8859_6", "ISO_8859_7", "ISO_8859_8" -> encoding.replace('_', '-');
          default -> encoding.matches("WIN(125.|874)") ? encoding.replace("WIN", "windows-") : null;
        };
    return name == null
        ? new ServerText(UTF_8, false)
        : new ServerText(Charset.forName(name), true);
  }

  /** A value's text, or an {@link Unreadable}. */
  public Object read(byte[] bytes) {
    try {
      return raw
          ? charset.newDecoder().decode(ByteBuffer.wrap(bytes)).toString()
          : new String(bytes, charset);
    } catch (CharacterCodingException e) {
      return new Unreadable(
          "it has a byte that is not valid " + charset.name(),
          bytes.length > MOST_BYTES_OF_A_KEY ? "" : HexFormat.of().formatHex(bytes));
    }
  }

  /** The SQL for a column, whose result's bytes {@link #read} takes. */
  public String select(String column) {
    return raw
        ? "case num_nulls(%1$s) when 0 then convert_to(concat(%1$s), 'SQL_ASCII') end"
            .formatted(column)
        : column;
  }
}
