/**
 * Turns the JSON of a search into a checked {@link io.freshet.search.query.request.SearchRequest}.
 *
 * <p>Whatever is accepted here can be run: every name, type and limit is checked first, and each
 * refusal is an {@link io.freshet.model.InvalidInputException} that names its place. Any thread may
 * parse.
 */
package io.freshet.search.query.request;
