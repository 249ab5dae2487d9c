/**
 * The JSON form of changes, values and records.
 *
 * <p>The readers are the gate of the system: whatever they accept can be stored and indexed, and
 * what they refuse raises {@link io.freshet.model.InvalidInputException} with the cause and the
 * place. They stream, and build no trees. Nothing here holds mutable state, so any thread may call.
 */
package io.freshet.model.json;
