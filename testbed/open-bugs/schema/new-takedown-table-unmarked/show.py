#!/usr/bin/env python3
# Needs: postgres psycopg2
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
try:
    from lib import *
except Exception as problem:
    print("the script could not do its job:", repr(problem))
    sys.exit(2)


def body():
    pg = Postgres(settings="fsync=off")
    pg.sql("""create table videos (id int primary key, title text);
              create table verdicts (id int primary key, state text);
              create publication shop for table videos, verdicts;
              insert into videos values (1, 'fine'), (900000, 'taken down long ago');
              insert into verdicts select g, 'ok' from generate_series(1, 899999) g;
              insert into verdicts values (900000, 'taken_down')""")
    written = time.time()

    def config(verdicts):
        return ("owner: catalog\ngroups:\n  catalog: {fields: {title: text}}\n"
                + "  moderation: {fields: {state: keyword}, hide_when: {state: [taken_down]}}\n" * verdicts
                + source(pg, ["table: videos, group: catalog"] + ["table: verdicts, group: moderation"] * verdicts,
                         publication="shop"))

    cluster = Cluster(config(CONTROL), heap="1g")  # The control has the table from the start.
    cluster.await_running(120)
    time.sleep(max(3, written + 20 - time.time()))
    cluster.apply(config(True))
    applied, silent = time.time(), []
    while time.time() - applied < 100:
        status, reply = cluster.http("/v1/search", {"filter": {"id": ["900000"]}, "max_lag_ms": 10000})
        if status == 200 and not reply["hits"]:
            break
        if status == 200 and not reply.get("stale_sources") and not reply.get("lagging"):
            silent.append(time.time() - applied)
        time.sleep(0.05)
    else:
        raise Unusable("the takedown was never read")
    say("hidden %.1f s after the command" % (time.time() - applied))
    return not silent, "once `config apply` has returned, each reply hides the video or names the source", \
        "%d replies served it with no mark, for %.1f s" % (len(silent), max(silent, default=0))


main(body)
