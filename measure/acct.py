import json,sys,collections as C
K="change smallest inert crash ffpush ffinert baseline fix ffref deployed ffchange recorded".split()
for f in sys.argv[1:]:
  rows=[json.loads(l) for l in open(f)]
  t=C.defaultdict(lambda:[0,0.0]); tot=0; per=C.defaultdict(lambda:[0,0,C.Counter(),C.Counter(),0,''])
  for r in rows:
    pc=per[r['i'],r['kind']]; pc[5]=r['change'][-45:]; pc[2][r['result']+('?' if r['unv'] else '')]+=1; pc[3][r['n']]+=1; pc[4]=max(pc[4],r['rounds'])
    for p in r['pairs']:
      tot+=p['cpu']; pc[0]+=p['cpu']
      b='0' if p['rep']==0 else '1' if p['rep']==1 else '2-3' if p['rep']<4 else '4-11' if p['rep']<12 else '12+'
      m='exact' if p['seeds']<0 else 'cone' if p['size'] else 'fallback'
      rest=p['cpu']
      for rep,cand,full,cpu,ev in p['runs'] or []:
        k=(r['kind'],K[p['kind']],b,m,('cand' if cand else 'ctl') if full else 'diff'); t[k][0]+=1; t[k][1]+=cpu; rest-=cpu; pc[1]+=full
      t[r['kind'],'outside'][1]+=rest
  print(f,len(rows),'total %.0f'%tot)
  for k in sorted(t):
    if t[k][1]>tot/250: print('  %-55s %5d %6.1f'%(' '.join(k),*t[k]))
  for k in sorted(per): v=per[k]; print(k,'%.0f'%v[0],v[1],dict(v[2]),dict(sorted(v[3].items())),v[4],v[5] if v[0]>30 else '')
