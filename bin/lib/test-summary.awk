# Reads Surefire's XML reports, and prints the slowest classes, the tests that failed, and the totals.

function attribute(name) {
  return match($0, " " name "=\"[^\"]*") ? substr($0, RSTART + length(name) + 3, RLENGTH - length(name) - 3) : ""
}

/^ *<testsuite / { seconds[attribute("name")] += attribute("time") }
/^ *<testcase / { run++; test = attribute("classname") "." attribute("name") }
/^ *<failure[ >]/ { failures++; failed = failed "Failed: " test "\n" }
/^ *<error[ >]/ { errors++; failed = failed "Failed: " test "\n" }
/^ *<skipped[ >\/]/ { skipped++ }

END {
  print "The slowest classes:"
  for (place = 0; place < 10; place++) {
    slowest = ""
    for (name in seconds) if (slowest == "" || seconds[name] > seconds[slowest]) slowest = name
    if (slowest == "") break
    printf "%6d s  %s\n", seconds[slowest], slowest
    delete seconds[slowest]
  }
  printf "%sTests run: %d, Failures: %d, Errors: %d, Skipped: %d\n", failed, run, failures, errors, skipped
}
