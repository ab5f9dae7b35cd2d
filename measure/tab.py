import json,sys,collections as C
FR=set('push-during-zone-loss zone-flapping scattered-host-loss false-health-zone false-health-brief boot-dependency-outage repair-stall slow-starts changed-restart caller-restart pusher-stall'.split())
T=C.defaultdict(dict)
for f in sys.argv[1:]:
  t=C.defaultdict(lambda:[0,0.0])
  for r in map(json.loads,open(f)):
    w=r['kind']=='fleet_wide'; seen=C.Counter(); cones=any(p['size'] for p in r['pairs'])
    hadcone=False
    for p in r['pairs']:
      rest=p['cpu']
      for rep,cand,full,cpu,ev in p['runs'] or []:
        rest-=cpu
        if not full: k='wide cones' if w else 'narrow diff+cones'
        elif not cand and rep==0: k='1 controls 0'
        elif not cand and rep<4: k='2 controls 1-3'
        elif not w: k='3 narrow first' if rep==0 and cand else '9 narrow later'
        elif p['kind']: k='8 inert'
        elif rep==0: k='3 wide first'
        elif rep<4: k='4 wide 1-3'
        elif p['seeds']>=0: k='6 fallback'
        elif hadcone: k='7 restart/indep'
        elif r['scenario'] in FR and rep<12: k='5 fraction'
        else: k='6 too many open'
        t[k][0]+=1; t[k][1]+=cpu
        if full: t['allfull'][0]+=1; t['allfull'][1]+=cpu
      hadcone|=p['size']>0
      t['outside'][1]+=rest; t['total'][1]+=p['cpu']
  for k,v in t.items(): T[k][f]='%d; %.0f'%tuple(v)
for k in sorted(T): print('%-20s'%k,' | '.join(T[k].get(f,'0') for f in sys.argv[1:]))
