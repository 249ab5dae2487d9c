/**
 * Several nodes on one machine, under one command. The command's own process holds no data. It
 * starts the nodes, gives each an equal share of the machine, and starts again any that ends. No
 * node outlives it.
 */
@NullMarked
package io.freshet.cli.processes;

import org.jspecify.annotations.NullMarked;
