/** Times the two parsers at the system's door, each alone on one thread. */
package io.freshet.testbed.intake;
