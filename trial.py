import os,sys,subprocess as sp,time,json,glob,re,collections,tempfile,threading,shutil
def cpu(pids):
    c=collections.Counter()
    for p in pids:
        for t in glob.glob(f'/proc/{p}/task/*/stat')+[f'/proc/{p}/stat']:
            try: s=open(t).read()
            except OSError: continue
            n=s[s.index('(')+1:s.rindex(')')].replace('freshet-','')[:4] if 'task' in t else 'ALL'; f=s[s.rindex(')')+2:].split(); c[n]+=(int(f[11])+int(f[12]))/100
    return c
def one(i,spec):
    name,build,*args=spec.split(); F=os.path.abspath(build+'/bin/freshet'); P=16000+1000*i; d=tempfile.mkdtemp(); t=time.time(); c={}
    try:
        sp.run(['taskset','-c',f'{8*i}-{8*i+5}',F,'cluster','start','--dir',d,'--port',str(P),*args],check=True,stdout=sp.DEVNULL); up=time.time()-t
        pids=[n['pid'] for n in json.load(open(d+'/cluster.json'))['nodes']]
        b=sp.Popen(['timeout','75','taskset','-c',f'{8*i+6}-{8*i+7}',F,'bench','--url',','.join(f'http://127.0.0.1:{P+n}' for n in range(3)),*'--items 10000 --rate 4444 --queries 300 --warm-up 0 --seconds 12 --rehearsal 5 --full-vectors --verify 200'.split()],stdout=sp.PIPE,stderr=sp.STDOUT,text=True,env={**os.environ,'FRESHET_JAVA_OPTS':'-XX:TieredStopAtLevel=1 -Xmx2g'})
        o=''
        for l in b.stdout:
            o+=l
            if 'then measuring' in l: c=cpu(pids); time.sleep(12); c=dict((cpu(pids)-c).most_common(5))
        g=lambda k:'/'.join((re.findall('^'+k+r'  +(.*)',o,re.M)or['-'])[0].split()[-3:])
        print(name,f'up {up:.0f} load',re.findall(r'loaded (\S+)',o),'fresh',g('FRESHNESS, WORST SOURCE'),'ack',g('acknowledgement'),'q',g('query'),'failed',g('failed queries'),'ok' if 'All checks passed' in o else o[-150:],*(f'{k}={v:.0f}' for k,v in c.items()),flush=True)
    finally:
        for n in json.load(open(d+'/cluster.json'))['nodes']: os.kill(n['pid'],9)
        time.sleep(1); shutil.rmtree(d,ignore_errors=True)
for x in enumerate(open('variants').read().strip().split('\n')): threading.Thread(target=one,args=x).start()
