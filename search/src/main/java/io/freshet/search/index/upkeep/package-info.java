/**
 * What an index does beside applying generations: work on background threads, and the removal of
 * files that no view and no checkpoint needs any more. Background work never changes an index. The
 * writer collects its results, and its failures, between records.
 */
package io.freshet.search.index.upkeep;
