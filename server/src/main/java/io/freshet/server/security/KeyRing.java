package io.freshet.server.security;

import io.freshet.control.CollectionId;
import io.freshet.control.Metadata;

/**
 * The cluster's API keys, as one collection reaches them.
 *
 * @param metadata that of {@code default}, which holds all keys
 * @param name the collection's
 * @param id the collection's, as {@link Grant#collections} has it
 */
public record KeyRing(Metadata metadata, String name, String id) {
  /** The id of {@code default} in a key. It is the same in every cluster. */
  public static final String DEFAULT_ID = CollectionId.DEFAULT.name();

  public static KeyRing of(Metadata ofDefault, CollectionId collection, String idInCluster) {
    return new KeyRing(
        ofDefault, collection.name(), collection.isDefault() ? DEFAULT_ID : idInCluster);
  }
}
