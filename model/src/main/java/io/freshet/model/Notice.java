package io.freshet.model;

/** Says that a group of an item changed, and at which version. A delete names the owner group. */
public record Notice(long sequence, ItemId id, int group, Version version) {}
