/**
 * An operator's side of {@link io.freshet.control.recovery.Recovery}: the routes, the words, and
 * what each part of the server needs done to the metadata that the new control group inherits.
 */
@NullMarked
package io.freshet.server.recovery;

import org.jspecify.annotations.NullMarked;
