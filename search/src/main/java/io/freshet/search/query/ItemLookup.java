package io.freshet.search.query;

import io.freshet.model.ItemRecord;
import org.jspecify.annotations.Nullable;

/**
 * One item as its shard held it at the cut.
 *
 * @param record null if there is none to show
 * @param sequence the shard's cut
 */
public record ItemLookup(@Nullable ItemRecord record, int shard, long sequence) {}
