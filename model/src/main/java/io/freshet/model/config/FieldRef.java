package io.freshet.model.config;

/** A field, by its group's id and its own. */
public record FieldRef(int group, int field) {}
