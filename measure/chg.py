import json,sys,collections as C
def lv(r): return 2 if r['result']=='fail' else 1 if any('violates' in u['reason'] for u in r['unv'] or []) else 0
def load(f): return {(r['seed'],r['i'],r['scenario']):r for r in map(json.loads,open(f))}
E=load('ex7.json')
for f in sys.argv[1:]:
  X={**E,**load(f)}; ch=C.defaultdict(lambda:[0,0]); m=s=0
  for k in E:
    a,b=lv(E[k]),lv(X[k]); m+=b<a; s+=b>a; c=ch[k[:2]]; c[0]=max(c[0],a); c[1]=max(c[1],b)
  print(f,'milder',m,'stricter',s,dict(C.Counter(map(tuple,ch.values()))),[(k,v,E[k+('no-fault',)]['change'][17:70]) for k,v in ch.items() if v[0]!=v[1]])
