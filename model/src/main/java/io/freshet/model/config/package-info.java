/**
 * The configuration: which groups and fields an item has, and where they come from.
 *
 * <p>A {@link io.freshet.model.config.Configuration} exists only if its text passed every check
 * that needs no source. Ids of groups and fields never change and are never given twice, so stored
 * rows can name them. Every public type is immutable, and may be shared between threads; do not
 * change the JSON that they expose.
 */
package io.freshet.model.config;
