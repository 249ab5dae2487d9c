package io.freshet.sources;

/** Something that keeps a source from working, and how to put it right. */
public record Finding(String source, String problem, String fix) {}
