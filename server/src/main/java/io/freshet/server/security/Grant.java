package io.freshet.server.security;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.freshet.search.query.request.Sight;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a caller may do.
 *
 * @param name the name of its key
 * @param groups the groups that {@link Permission#WRITE} covers
 * @param filter what every item that it reads must pass; null for none
 * @param fields the only groups and fields that it reads; null for all
 * @param meaning null if it has no filter, or an earlier release made it
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Grant(
    String name,
    Set<Permission> permissions,
    Set<String> groups,
    @Nullable ObjectNode filter,
    @Nullable List<String> fields,
    @Nullable FilterMeaning meaning) {
  /** For every caller of a loopback node that has no credentials. */
  public static final Grant LOOPBACK = new Grant("http", Set.of(Permission.ADMIN), Set.of());

  /** For a caller of a public route, whose key is not looked at. */
  public static final Grant NOTHING = new Grant("anonymous", Set.of(), Set.of());

  /** One that reads every item and field that its roles allow. */
  public Grant(String name, Set<Permission> permissions, Set<String> groups) {
    this(name, permissions, groups, null, null, null);
  }

  /** With a filter of its own, which the caller may change. */
  public Sight sight() {
    return new Sight(
        allows(Permission.HIDDEN),
        filter == null ? null : filter.deepCopy(),
        filterMeaning().types(),
        fields,
        0);
  }

  public FilterMeaning filterMeaning() {
    return meaning == null ? FilterMeaning.UNRECORDED : meaning;
  }

  public Grant withMeaning(FilterMeaning other) {
    return new Grant(name, permissions, groups, filter, fields, other);
  }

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
