import json,sys,collections as C
def load(fs): return {(r['seed'],r['i'],r['change'],r['scenario']):r for f in fs.split(',') for r in map(json.loads,open(f))}
a,b=load(sys.argv[1]),load(sys.argv[2])
def res(r): return 'fail' if r['result']=='fail' else 'appr' if any('violates' in u['reason'] for u in r['unv'] or []) else 'pass'
def est(r):
  e=r['est']; return '%d %s/%s %.2f'%(r['n'],r['es'],e['check'],float(e['mean'])) if e else '-'
def ser(r,k): return ' '.join('%.1f'%p['ms'].get(k,0) for p in sorted(r['pairs'],key=lambda p:(p['rep'],p['round'])) if p['kind']==0)
c=C.Counter(); ch=C.defaultdict(lambda:[0,0]); cpu=[0,0]; o={'pass':0,'appr':1,'fail':2}
for k in a:
  if k not in b: continue
  x,y=a[k],b[k]; c[res(x),res(y)]+=1
  for j,r in enumerate((x,y)): ch[k[:3]][j]=max(ch[k[:3]][j],o[res(r)]); cpu[j]+=sum(p['cpu'] for p in r['pairs'])
  if res(x)!=res(y):
    print(k[0],k[1],k[3],res(x),est(x),'->',res(y),est(y))
    if len(sys.argv)>3:
      w=x if o[res(x)]>o[res(y)] else y; s='%s/%s'%(w['es'],w['est']['check']); print('    ',ser(x,s)); print('    ',ser(y,s))
print(dict(c),'cpu %.0f -> %.0f'%tuple(cpu),'changes',dict(C.Counter(map(tuple,ch.values()))))
