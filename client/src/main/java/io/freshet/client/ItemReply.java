package io.freshet.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a get, with what it may lack.
 *
 * @param item null if it is absent, deleted or hidden
 * @param lagging as in {@link SearchReply}
 * @param staleSources as in {@link SearchReply}
 */
public record ItemReply(@Nullable Item item, boolean lagging, List<String> staleSources) {}
