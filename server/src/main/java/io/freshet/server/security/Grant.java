package io.freshet.server.security;

import java.util.Set;

/**
 * What a caller may do.
 *
 * @param name the name of its key
 * @param groups the groups that {@link Permission#WRITE} covers
 */
public record Grant(String name, Set<Permission> permissions, Set<String> groups) {
  /** For every caller of a loopback node that has no credentials. */
  public static final Grant LOOPBACK = new Grant("http", Set.of(Permission.ADMIN), Set.of());

  /** For a caller of a public route, whose key is not looked at. */
  public static final Grant NOTHING = new Grant("anonymous", Set.of(), Set.of());

  public boolean isAdmin() {
    return permissions.contains(Permission.ADMIN);
  }

  public boolean allows(Permission permission) {
    return isAdmin() || permissions.contains(permission);
  }

  public boolean mayWrite(String group) {
    return isAdmin() || (permissions.contains(Permission.WRITE) && groups.contains(group));
  }
}
