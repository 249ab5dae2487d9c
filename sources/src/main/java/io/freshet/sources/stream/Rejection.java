package io.freshet.sources.stream;

import io.freshet.model.ItemId;
import io.freshet.model.Version;
import org.jspecify.annotations.Nullable;

/**
 * Why an event cannot be used, and what could still be read of it.
 *
 * @param id null if the event names no item
 * @param version null if the event names no version
 */
public record Rejection(@Nullable ItemId id, int group, @Nullable Version version, String reason) {}
