"""Times new local clusters side by side. Each argument is CHECKOUT:NODE_CORES:JVM_OPTIONS[:REHEARSE]."""
import sys,os,subprocess as sp,json,time,tempfile,threading
from collections import defaultdict as D
def one(k,first,arg):
    b,n,fl=arg.split(':',2);n=int(n);d=tempfile.mkdtemp(dir='/var/tmp');F=f'../{b}/bin/freshet';port=26000+1000*k;t=time.time()
    try:
        sp.run(['taskset','-c',f'{first}-{first+n-1}',F,'cluster','start','--dir',d,'--port',str(port)]+[('--node-flag=' if f.startswith('--') else '--jvm-option=')+f for f in fl.split()],capture_output=True,check=True);t=time.time()-t
        urls=','.join(f'http://127.0.0.1:{port+i}' for i in range(3))
        r=sp.run(f'taskset -c {first+n}-{first+n+1} ../candidate/bin/freshet bench --url {urls} --no-lookups --full-vectors --warm-up 0 --rehearsal 5 --verify 2000 --out {d}/o.json {os.environ["LOAD"]}'.split(),capture_output=True,text=True)
        j=json.load(open(d+'/o.json'));o=f'{k} rc={r.returncode} start={t:.0f} load={j["run"]["loaded_items_per_second"]:.0f}'
        for p in j['phases']:
            T=D(lambda:D(int),p["times_ms"]);o+=f' | {p["changes_per_second"]:.0f}/s fresh={p.get("freshness_max_ms",0):.0f} ack={T["acknowledgement"]["max"]:.0f} q={p["queries_per_second"]:.0f}/s {T["query"]["p50"]:.1f}/{T["query"]["p99"]:.0f} fail={p["counters"].get("failed_queries",0)} cores={p["figures"].get("node_cores_busy",0):.2f}'
        print(o,j['phases'][0]['worst_ms_each_second']['query'][:8],flush=True)
    finally: sp.run([F,'cluster','stop','--dir',d])
first=0
for k,a in enumerate(sys.argv[1:]): threading.Thread(target=one,args=(k,first,a)).start();first+=int(a.split(':')[1])+2
