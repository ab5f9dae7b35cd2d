import json,sys,collections as C
rows=[]
for f in [a for a in sys.argv[1:] if a.endswith('jsonl')]:
    for l in open(f):
        try: rows.append(json.loads(l))
        except ValueError: pass
merged={}
for r in rows: merged.setdefault((r['seed'],r['i'],r['scenario']),{}).update(r)
rows=list(merged.values())
def rank(v): return 2 if v['result']=='fail' else 1 if (v['est'] or {}).get('mean',0)>1 else 0
def show(v): e=v['est'] or {}; return (rank(v),v['n'],v['cones'],e.get('service'),e.get('check'),e.get('mean'))
variants=sorted({k for r in rows for k in r}-{'seed','i','kind','change','scenario','exact'})
print(len(rows),'verdicts',dict(C.Counter(rank(r['exact']) for r in rows)),'exact pairs',sum(r['exact']['exacts'] for r in rows),'cpu',round(sum(r['exact']['cpu'] for r in rows)))
for name in variants:
    c=C.Counter(); ch=C.defaultdict(lambda:[0,0]); severe=0; get=lambda r:r.get(name,r['exact'])
    for r in rows:
        x,y=rank(r['exact']),rank(get(r)); k=ch[r['seed'],r['i']]; k[0]=max(k[0],x); k[1]=max(k[1],y)
        if x!=y:
            c[x,y]+=1; severe+= y==0 and r['exact']['est']['mean']>=5
            if '-'+name in sys.argv: print('   ',r['seed'],r['i'],r['scenario'],r['kind'][-22:],show(r['exact']),show(get(r)),'reseed','reseed' in r and rank(r['reseed']))
    print(name,'differ',sum(c.values()),dict(sorted(c.items())),'severe',severe,'| changes',dict(sorted(C.Counter(map(tuple,ch.values())).items())),'exacts',sum(get(r)['exacts'] for r in rows),'cones',sum(get(r)['cones'] for r in rows),'cpu',round(sum(get(r)['cpu'] for r in rows)))
