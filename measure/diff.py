import json,sys,collections as C
def load(f):
    d={}
    for l in open(f):
        try: v=json.loads(l)
        except: continue
        e=v['est'] or {}; v['o']='fail' if v['result']=='fail' else 'appr' if e.get('mean',0)>1 else 'pass'; v.pop('runs'); d[v['seed'],v['i'],v['scenario']]=v
    return d
a,b=load(sys.argv[1]),load(sys.argv[2]); c=C.Counter(); rank={'pass':0,'appr':1,'fail':2}; ch=C.defaultdict(lambda:[0,0,0,''])
for k in a:
    if k not in b: continue
    x,y=a[k],b[k]; c[x['o'],y['o']]+=1; r=ch[k[:2]]; r[0]=max(r[0],rank[x['o']]); r[1]=max(r[1],rank[y['o']]); r[3]=x['kind']+x['change']
    if x['o']=='fail': r[2]=max(r[2],(x['est'] or {}).get('mean',0))
    if x['o']!=y['o'] and len(sys.argv)>3 and (sys.argv[3]=='all' or x['o']=='fail' and y['o']=='pass' and (x['est']or{}).get('mean',0)>float(sys.argv[3])):
        f=lambda v:(v['o'],v['n'])+tuple((v['est'] or {}).get(z) for z in('service','check','mean'))
        print(k,x['change'][-70:],f(x),f(y))
print('verdicts',dict(c)); print('changes',dict(C.Counter((r[0],r[1]) for r in ch.values())))
for k,r in ch.items():
    if r[0]!=r[1]: print('  ',k,r)
print('cpu',round(sum(v['cpu'] for v in a.values())),round(sum(v['cpu'] for v in b.values())),'exact/cones',sum(v['exacts'] for v in b.values()),sum(v['cones'] for v in b.values()))
