import json,sys,collections as C
for f in sys.argv[1:]:
  T=C.defaultdict(lambda:C.defaultdict(lambda:[0,0])); R=C.defaultdict(C.Counter); tot=0
  for l in open(f):
    v=json.loads(l); k=v['kind']; tot+=v['cpu']; s=0
    for kind,rep,cand,eng,cpu,ev,cone in v['runs'] or []:
        c=('cone ' if cone else '')+('r0' if rep==0 else 'r1-3' if rep<4 else 'r4-11' if rep<12 else 'r12+')+(' cand' if cand else ' ctl')+(' diff' if eng=='differential' else ' FULL')
        T[k][c][0]+=cpu; T[k][c][1]+=1; s+=cpu
    T[k]['other'][0]+=v['cpu']-s
    e=v['est'] or {}
    R[k,v['i']][v['result'] if v['result']=='fail' or e.get('mean',0)<=1 else 'appr']+=1; R[k,v['i']]['exact']+=v['exacts'];R[k,v['i']]['cones']+=v['cones']
  print(f,round(tot))
  for k in T:
    print(' ',k,round(sum(x[0] for x in T[k].values())),'; '.join(f'{c} {x[0]:.1f}/{x[1]}' for c,x in sorted(T[k].items()) if x[0]>.5))
  for k in sorted(R): print('   ',k,dict(R[k]))
