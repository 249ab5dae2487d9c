package io.freshet.search.index.terms;

import io.freshet.search.index.docs.DocBits;

/**
 * A segment at one moment, for any thread.
 *
 * @param ordinals by doc; for a doc that does not count, some valid ordinal
 * @param docs the docs that count
 */
public record SegmentView(
    int id, int maxDoc, Dictionary dictionary, int[] ordinals, DocBits docs) {}
