#!/usr/bin/env python3
"""Times a cluster's first seconds under traffic, after a load or after a kill of all its nodes."""
import argparse, collections, json, os, re, shutil, ssl, subprocess as sp, time, urllib.request
p = argparse.ArgumentParser()
for k, v in dict(build='', tool='', dir='', mode='load', nodes='6-7', load='8-10', port=17000, items=1000000, queries=1667,
                 seconds=40, step=5, jvm='', flags='', traffic='--rate 800 --bulk-rate 2000 --fetch-every 10', profile='', seed=5, renice='', brief=0, verify=2000, span='0-10').items():
    p.add_argument('--' + k, default=v, type=type(v))
a = p.parse_args()
os.environ['JAVA_HOME'] = J = '/usr/lib/jvm/temurin-25-jdk-amd64'
F, T, D, cores = a.build + '/bin/freshet', (a.tool or a.build) + '/bin/freshet', a.dir, a.nodes.split(':')
if a.mode == 'load':
    shutil.rmtree(D, ignore_errors=True); os.makedirs(D)
    sp.run([F, 'credentials', '--dir', D + '/c', '--host', '127.0.0.1'], capture_output=True)
else:
    for r, _, fs in os.walk(D):
        for f in fs:
            fd = os.open(r + '/' + f, os.O_RDONLY); os.fsync(fd); os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED if a.mode == 'reboot' else os.POSIX_FADV_NORMAL); os.close(fd)
urls = [f'https://127.0.0.1:{a.port + i}' for i in range(len(cores))]
seeds = ','.join(f'127.0.0.1:{a.port + 10 + i}' for i in range(len(cores)))
t0 = time.time()
jvm = '-XX:MaxRAM=8g ' + a.jvm + (f' -agentpath:{a.profile}=start,event=itimer,interval=5ms,threads' if a.span == 'start' else '')
ns = [sp.Popen(['taskset', '-c', c, F, 'node', '--data', f'{D}/n{i}', '--http', urls[i][8:], '--address', seeds.split(',')[i], '--seeds', seeds,
                '--zone', f'z{i}', '--credentials', D + '/c/node'] + a.flags.split(), stdout=open(f'{D}/n{i}.log', 'w'), stderr=sp.STDOUT,
               env=dict(os.environ, MALLOC_ARENA_MAX='2', FRESHET_JAVA_OPTS=jvm)) for i, c in enumerate(cores)]
def snap():
    t = {}
    for n in ns:
        for x in os.listdir(f'/proc/{n.pid}/task'):
            try: s = open(f'/proc/{n.pid}/task/{x}/stat').read()
            except OSError: continue
            f = s[s.rindex(')') + 2:].split()
            t[x] = (re.sub(r'[-#]?\d+$|freshet-| Compiler.*|.x-event.*', '', s[s.index('(') + 1:s.rindex(')')]), int(f[11]) + int(f[12]))
    return t
def used(x, y, s):
    u = collections.Counter()
    for k, (n, c) in y.items(): u[n] += (c - x.get(k, (n, 0))[1]) / s / len(ns)
    return f'{sum(u.values()):.0f}: ' + ' '.join(f'{n} {c:.0f}' for n, c in u.most_common(7))
def agent(what): sp.run([J + '/bin/jcmd', str(ns[-1].pid), 'JVMTI.agent_load', a.profile, f'"{what}"'], capture_output=True)
def stop_profile(): agent(f'stop,collapsed,threads,simple,file={D}/p'); sp.run(['gzip', '-f', D + '/p'])
def ready():
    tls = ssl.create_default_context(cafile=D + '/c/ca.pem'); tls.verify_flags = 0
    for u in urls:
        while all(n.poll() is None for n in ns):
            try: urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)).open(u + '/health/ready', timeout=3); break
            except OSError: time.sleep(.3)
    print(f'ready {time.time() - t0:.1f} s; CPU s', used({}, snap(), 100), flush=True)
    if a.span == 'start': stop_profile()
def renice():
    for rule in a.renice.split():
        for n in ns:
            for x in os.listdir(f'/proc/{n.pid}/task'):
                try:
                    if rule.split('=')[0] in open(f'/proc/{n.pid}/task/{x}/comm').read(): os.setpriority(os.PRIO_PROCESS, int(x), int(rule.split('=')[1]))
                except OSError: pass
b = None
try:
    if a.mode == 'load': ready()
    b = sp.Popen(['taskset', '-c', a.load, T] + f'bench --url {",".join(urls)} --ca {D}/c/ca.pem --key-file {D}/c/admin.key --items {a.items} --seed {a.seed} --no-lookups --queries {a.queries} {a.traffic} --warm-up 0 --seconds {a.seconds} --verify {a.verify} --connections 24 --out {D}/out.json'.split()
                 + (['--configure', '--rehearsal', '5'] if a.mode == 'load' else ['--await-ready', '--resume', open(D + '/resume').read()]),
                 stdout=open(D + '/bench.log', 'w'), stderr=sp.STDOUT, env=dict(os.environ, FRESHET_JAVA_OPTS='-Xmx4g'))
    if a.mode != 'load': ready()
    while 'then measuring' not in open(D + '/bench.log').read() and b.poll() is None: time.sleep(.1)
    x = snap(); print(f'traffic at {time.time() - t0:.1f} s; CPU s', used({}, x, 100), flush=True); cpu = []; t1 = time.time(); renice()
    for s in range(0, a.seconds, a.step):
        if a.profile and a.span.startswith(f'{s}-'): agent('start,event=itimer,interval=5ms,threads')
        time.sleep(max(0, t1 + s + a.step - time.time())); y = snap(); cpu.append(used(x, y, a.step)); x = y
        if a.profile and a.span.endswith(f'-{s + a.step}'): stop_profile()
    b.wait(); log = open(D + '/bench.log').read()
    open(D + '/resume', 'w').write(re.search(r'give --resume (\S+)', log)[1])
    w = json.loads(re.search(r'"worst_ms_each_second"\s*:\s*(\{.*?\})', open(D + '/out.json').read(), re.S)[1])
    for i, c in enumerate(cpu):
        worst = lambda k: max([0] + [m for n in w if n.startswith(k) for m in w[n][i * a.step:(i + 1) * a.step]])
        print(f'{i * a.step:3} fresh {worst("fresh"):5} ack {worst("ack"):4} query {worst("query"):5} | {c}')
    print('; '.join(re.sub(' +', ' ', l)[:70] for l in log.splitlines() if re.search(r'^(query |queries|failed queries  |bulk rows|All checks|A check)|loaded ', l)))
    if a.brief:
        by = lambda k: '/'.join(str(max([0] + w[k][i:i + a.step])) for i in range(0, a.seconds, a.step))
        g = lambda r, t: (re.search(r, t, re.M) or [0, '0'])[1]
        print('BRIEF', f't{t1 - t0:.0f}', 'r' + g(r'(\d+) searches,', open(D + '/n0.log').read()), 'f', by('freshness'), 'a', max(w['acknowledgement']), 'q', g(r'^queries +(\S+)', log), 'x', g(r'^failed queries +(\S+)', log),
              'm', g(r'^query +\S+ +(\d+)', log), 'cpu', int(cpu[-1].split(':')[0]) - int(g(r'C2 (\d+)', cpu[-1])), '' if 'All checks' in log else 'CHECK')
finally:
    for n in ns + [b] * bool(b): n.kill(); n.wait()
