package io.freshet.sources.kafka.position;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import io.freshet.model.Change;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of MySQL or MariaDB that a partition has brought.
 *
 * @param newest the last of each of the few servers that have written most recently
 * @param position how far the present server's log has come
 * @param millis the latest time of a change
 */
public record Gtids(List<Gtid> newest, long position, long millis) {
  public static final Gtids NONE = new Gtids(List.of(), 0, 0);

  private static final int MOST_SERVERS = 4;
  private static final Pattern OF_MYSQL =
      Pattern.compile("([\\p{XDigit}-]{36}(?::[a-zA-Z_]\\w{0,31})?):(\\d{1,18})");
  private static final Pattern OF_MARIADB = Pattern.compile("((\\d{1,10})-\\d{1,10})-(\\d{1,18})");
  private static final Pattern INTERVAL = Pattern.compile("(\\d{1,18})(?:-(\\d{1,18}))?");

  /**
   * The global id of one transaction.
   *
   * @param server the one that first committed it
   * @param series what its number counts in: that server in MySQL, and a domain in MariaDB
   */
  public record Gtid(String text, String server, String series, long number) {
    /** Null if the text is none. */
    public static @Nullable Gtid parse(String text) {
      Matcher mysql = OF_MYSQL.matcher(text);
      if (mysql.matches()) {
        return new Gtid(text, mysql.group(1), mysql.group(1), Long.parseLong(mysql.group(2)));
      }
      Matcher maria = OF_MARIADB.matcher(text);
      return maria.matches()
          ? new Gtid(text, maria.group(1), maria.group(2), Long.parseLong(maria.group(3)))
          : null;
    }

    /**
     * @param set as in Debezium's offsets. MariaDB's names only the last of each domain
     */
    public boolean isIn(String set) {
      for (String part : Splitter.on(',').trimResults().split(set)) {
        if (OF_MARIADB.matcher(part).matches()
            ? isAtOrBefore(requireNonNull(parse(part)))
            : isInIntervals(part)) {
          return true;
        }
      }
      return false;
    }

    /**
     * MariaDB's next primary uses the numbers of lost transactions again, and no set shows that.
     */
    public boolean mayBeRenumberedBy(Gtid next) {
      return series.equals(next.series) && !server.equals(next.server);
    }

    public boolean isAtOrBefore(Gtid other) {
      return series.equals(other.series) && number <= other.number;
    }

    /** A server's name is followed by intervals, and by tags that have intervals of their own. */
    private boolean isInIntervals(String ofServer) {
      List<String> parts = Splitter.on(':').splitToList(ofServer);
      String name = parts.getFirst();
      for (String part : parts.subList(1, parts.size())) {
        Matcher interval = INTERVAL.matcher(part);
        if (!interval.matches()) {
          name = parts.getFirst() + ":" + part;
        } else if (name.equalsIgnoreCase(series)
            && Long.parseLong(interval.group(1)) <= number
            && number <= Long.parseLong(requireNonNullElse(interval.group(2), interval.group(1)))) {
          return true;
        }
      }
      return false;
    }
  }

  /** With one more change. A copy is no later than its original, and so adds nothing. */
  public Gtids after(Gtid gtid, Change.Place change) {
    if (change.sourceMillis() <= millis && newest.stream().anyMatch(gtid::isAtOrBefore)) {
      return this;
    }
    Stream<Gtid> others = newest.stream().filter(each -> !each.server().equals(gtid.server()));
    return new Gtids(
        Stream.concat(Stream.of(gtid), others).limit(MOST_SERVERS).toList(),
        change.sourcePosition(),
        Math.max(millis, change.sourceMillis()));
  }

  /** Whether the change is a copy, or the next in the same server's log. */
  public boolean goOnWith(Gtid gtid, Change.Place change) {
    return change.sourceMillis() <= millis
        || (knowsServerOf(gtid) && change.sourcePosition() >= position);
  }

  /**
   * Whether a later transaction has come before the change, which may have another server's place.
   */
  public boolean havePassed(Gtid gtid, Change.Place change) {
    return change.sourceMillis() <= millis
        && newest.stream()
            .anyMatch(each -> each.server().equals(gtid.server()) && each.number() > gtid.number());
  }

  /**
   * The change's time. A new server's log may be lower, and then only a later time tells its
   * changes from copies. So those of the old log's last second are dated a millisecond into that.
   */
  public long timeOf(Gtid gtid, Change.Place change) {
    boolean hasMoved =
        millis % 1000 == 1
            ? !havePassed(gtid, change)
            : (change.sourcePosition() < position && newest.stream().noneMatch(gtid::isAtOrBefore));
    return hasMoved && change.hasRoundedTime()
        ? Math.max(change.sourceMillis(), millis / 1000 * 1000 + 1)
        : change.sourceMillis();
  }

  /** A connector that starts with a snapshot need not go on from any earlier transaction. */
  public Gtids afterSnapshot(long takenAt) {
    return equals(NONE) ? this : new Gtids(List.of(), 0, Math.max(millis, takenAt));
  }

  public boolean knowsServerOf(Gtid gtid) {
    return newest.stream().anyMatch(each -> each.server().equals(gtid.server()));
  }

  /** It has neither a comma nor an equals sign. */
  public String text() {
    return Stream.concat(
            Stream.of(position, millis).map(String::valueOf), newest.stream().map(Gtid::text))
        .collect(Collectors.joining("/"));
  }

  public static Gtids parse(String text) {
    List<String> parts = Splitter.on('/').splitToList(text);
    return new Gtids(
        parts.stream().skip(2).map(each -> requireNonNull(Gtid.parse(each))).toList(),
        Long.parseLong(parts.get(0)),
        Long.parseLong(parts.get(1)));
  }
}
