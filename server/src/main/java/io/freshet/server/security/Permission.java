package io.freshet.server.security;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import java.util.Locale;
import java.util.stream.Stream;

/** A role that an API key may hold. */
public enum Permission {
  /** Queries. They show no hidden item. */
  SEARCH,
  /** With {@link #SEARCH}: queries that ask for hidden items too. */
  HIDDEN,
  /** Changes, bulk jobs and staging rows, for the key's groups only. */
  WRITE,
  /** The feed of notices and records, hidden items included. */
  FEED,
  /** Status and metrics. */
  MONITOR,
  /** Everything. */
  ADMIN;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public static Permission parse(String label) {
    for (Permission permission : values()) {
      if (permission.label().equals(label)) {
        return permission;
      }
    }
    throw new InvalidInputException(
        Names.unknown("role", label, Stream.of(values()).map(Permission::label).toList()));
  }
}
