package main
import ("context";"encoding/json";"flag";"fmt";"os";"runtime";"runtime/debug";"runtime/pprof";"strings";"sync";"time";"reflect"
 "golang.org/x/sync/errgroup"
 "github.com/kobaltline/twin/internal/bench/accuracy"
 "github.com/kobaltline/twin/internal/bench/loadbench"
 "github.com/kobaltline/twin/internal/fleet/generator"
 "github.com/kobaltline/twin/internal/fleet/snapshot"
 "github.com/kobaltline/twin/internal/fleet/spec"
 "github.com/kobaltline/twin/internal/model"
 "github.com/kobaltline/twin/internal/rehearsal"
 "github.com/kobaltline/twin/internal/rehearsal/scenario"
 "github.com/kobaltline/twin/internal/rehearsal/verdict")
func must[T any](v T, err error) T { if err != nil { panic(err) }; return v }
var (
 dir=flag.String("fleet","","");seed=flag.Uint64("seed",31,"");nf=flag.Int("fleets",1,"");only=flag.String("only","","");skip=flag.String("skip","#","");scen=flag.String("scenarios","","")
 hosts=flag.Int("hosts",400,"");services=flag.Int("services",32,"");calls=flag.Int("calls",120,"");random=flag.Int("random",0,"");common=flag.Int("common",0,"");versions=flag.Int("versions",0,"");class=flag.String("class","","")
 exact=flag.Bool("exact",false,"");reseed=flag.Int("reseed",0,"");prof=flag.String("prof","","");stop=flag.Bool("stop",false,"");mult=flag.Float64("mult",0,"");all=flag.Bool("all",false,"");gib=flag.Int64("gib",6,"")
 chg=flag.String("change","","")
 extra []spec.Scenario
 mu sync.Mutex
)
func main() {
 flag.Parse(); debug.SetGCPercent(60)
 if *prof!="" { pprof.StartCPUProfile(must(os.Create(*prof))); defer pprof.StopCPUProfile() }
 for f:=range *nf { runFleet(*seed+uint64(f)) }
}
func runFleet(seed uint64) {
 var kinds []string; var changes []spec.Change; var fleets []*rehearsal.Fleet
 ctx:=context.Background()
 if *dir!="" {
  s,_,err:=snapshot.Build(ctx,*dir); fleet:=must(rehearsal.NewFleet(must(s,err))); fleet.Preload(4)
  kinds,changes=loadbench.DrawBurst(seed,&s.Fleet)
  if c,err:=spec.LoadChange(*dir+"/change.yaml"); err==nil { kinds,changes=[]string{"change","fix"},[]spec.Change{c,must(spec.LoadChange(*dir+"/fix.yaml"))}; extra=must(spec.LoadScenarios(*dir+"/scenario.yaml")) }
  if *mult>0 { kinds,changes=[]string{"fleet_wide"},[]spec.Change{*spec.NewChange(spec.ServiceSet{Group:spec.GroupAll},spec.Edit{Multiply:map[string]spec.Ratio{"cpu_cost":spec.Ratio(*mult*1e6)}})} }
  for range kinds { fleets=append(fleets,fleet) }
 } else {
  var classes []string; if *class!="" { classes=strings.Split(*class,",") }
  kinds,changes,fleets=accuracy.Draw(generator.Options{Seed:seed,HostCount:*hosts,ServiceCount:*services,CallCount:*calls},classes,*random,*common,*versions)
 }
 if *chg!="" { kinds,changes,fleets=[]string{"own"},[]spec.Change{must(spec.ParseChange("c",[]byte("{"+*chg+"}")))},[]*rehearsal.Fleet{fleets[0]} }
 cache:=rehearsal.NewControlCache(*gib<<30); resolver:=scenario.NewResolver(&fleets[0].Snapshot.Fleet)
 var g errgroup.Group; g.SetLimit(runtime.GOMAXPROCS(0)); var failed sync.Map
 for _,source:=range append(scenario.ListBuiltIn(),extra...) { if *scen!="" && !strings.Contains(","+*scen+",",","+source.Name+",") {continue}
  for i:=range changes { if !strings.Contains(kinds[i],*only)||strings.Contains(kinds[i],*skip) {continue}
   g.Go(func() error {
    if _,f:=failed.Load(i); f&&*stop {return nil}
    fleet,start:=fleets[i],time.Now()
    rule:=must(verdict.NewEvaluation(fleet.Prepared,resolver,&changes[i],&source))
    var runs [][]any; var sizes [][]int; series:=map[string]map[int]float64{}; rounds,cones,exacts:=0,0,0; var rm sync.Mutex
    var step verdict.Step; var full rehearsal.FullRuns; cpu:=0.0
    for step=rule.Next();step.Verdict==nil;step=rule.Next() { rounds++
     for _,r:=range step.Needed {
      run:=r.Run; cone:=reflect.ValueOf(&run).Elem().FieldByName("Cone")
      if *exact&&cone.IsValid() {cone.SetZero()}
      isCone:=cone.IsValid()&&!cone.IsNil()
      if *reseed>0&&run.Replicate>1 { run.Replicate+=*reseed }
      x:=rehearsal.Executor{Cache:cache,SavesMemory:true}
      if r.Key.Kind==verdict.PairChange&&!isCone {x.FullRuns=full}
      x.OnRun=func(o model.RunSpec,s verdict.Stats,_ error){ rm.Lock(); defer rm.Unlock()
       runs=append(runs,[]any{r.Key.Kind,r.Key.Replicate,o.Change!=nil,s.Engine,s.CPUSeconds,s.EventsExecuted,isCone})
       if r.Key.IsFirst()&&!isCone&&s.Engine!="differential" { if o.Change!=nil {full.Candidate=true} else if len(o.Faults)>0 {full.Control=true} } }
      p,st,err:=x.ExecutePair(ctx,fleet,run); must(p,err); cpu+=st.CPUSeconds
      if p.ConeSize>0 {cones++} else {exacts++}; sizes=append(sizes,[]int{int(r.Key.Kind),r.Key.Replicate,p.ConeSize,int(st.CPUSeconds*1000)})
      if r.Key.Kind==0&&r.Key.EnvelopeStep==0 { for _,m:=range p.Measurements { if s:=m.ComputeScore().Float64(); s>.05||s< -.05 {
       k:=string(m.Check); if m.Service>=0 {k=fleet.Snapshot.Services[m.Service].Name+"/"+k}
       if series[k]==nil {series[k]=map[int]float64{}}; series[k][r.Key.Replicate]=float64(int(s*10))/10 } } }
      if !r.Key.IsFirst() { q:=new(verdict.PairResult); q.UnmarshalBinary(must(p.MarshalBinary())); p=q }
      rule.Add(r,p) } }
    v:=step.Verdict; if v.Result==verdict.Fail {failed.Store(i,true)}
    for k,s:=range series { sum:=0.0; for _,x:=range s {sum+=min(max(x,-16),16)}
     if sum<.7*float64(v.Replicates)&&!(*all&&sum>1) {delete(series,k)} }
    if len(series)>60 && v.Estimate!=nil {k:=v.Estimate.Service+"/"+string(v.Estimate.Check); series=map[string]map[int]float64{k:series[k]}}
    text:=string(must(json.Marshal(changes[i])))
    mu.Lock(); defer mu.Unlock()
    fmt.Println(string(must(json.Marshal(map[string]any{"seed":seed,"i":i,"kind":kinds[i],"change":text[:min(len(text),200)],"scenario":source.Name,"result":v.Result,"n":v.Replicates,"est":v.Estimate,"unv":v.Assessment.Unverified,"runs":runs,"sizes":sizes,"series":series,"rounds":rounds,"cones":cones,"exacts":exacts,"cpu":cpu,"wall":time.Since(start).Seconds()}))))
    return nil }) } }
 g.Wait()
}
