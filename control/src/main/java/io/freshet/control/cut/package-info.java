/** The cut, kept in the control group's log. Everything runs on the loop. */
package io.freshet.control.cut;
