package stages

import (
	"strconv"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes/fake"

	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

// publishRestartCounts publishes one ready pod for each of restartCounts, and returns the state of the first, which is the only updated one.
func publishRestartCounts(t *testing.T, u *update, restartCounts []int32) replicaState {
	u.view, u.record.Others = &view{}, nil
	for index, count := range restartCounts {
		group := u.view.selectGroup(index == 0)
		group.released = append(group.released, &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Name: strconv.Itoa(index)}, Status: corev1.PodStatus{
			Conditions:        []corev1.PodCondition{{Type: corev1.PodReady, Status: corev1.ConditionTrue}},
			ContainerStatuses: []corev1.ContainerStatus{{RestartCount: count}},
		}})
		if index > 0 {
			u.record.Others = append(u.record.Others, index)
		}
	}
	u.record.stored.ResourceVersion, u.Manager = "", NewManager(Config{}, fake.NewClientset(), nil) // The fake has no resource versions, so each save is a creation.
	if err := u.publishReplicas(t.Context()); err != nil {
		t.Fatal(err)
	}
	return (*u.replicas.Load())[0]
}

func newPublishingUpdate(millicoresByPod map[string]int64) *update {
	u := &update{record: &record{Updated: []int{0}}}
	u.replicas.Store(&map[int]replicaState{})
	u.millicoresByPod.Store(&millicoresByPod)
	return u
}

func TestRestartOfBothTemplatesIsNoFailure(t *testing.T) {
	for name, test := range map[string]struct {
		restartCounts [][]int32
		isFailed      bool
	}{
		"all at once":         {[][]int32{{0, 0, 0, 0}, {1, 1, 1, 1}}, false},
		"updated pod first":   {[][]int32{{0, 0, 0, 0}, {1, 0, 0, 0}, {1, 1, 0, 0}, {1, 1, 1, 0}}, false},
		"old pods first":      {[][]int32{{0, 0, 0, 0}, {0, 1, 1, 1}, {1, 1, 1, 1}}, false},
		"one old pod":         {[][]int32{{0, 0, 0, 0}, {1, 1, 0, 0}}, true},
		"before the update":   {[][]int32{{0, 1, 1, 1}, {1, 1, 1, 1}}, true},
		"without any old pod": {[][]int32{{0}, {1}}, true},
	} {
		u := newPublishingUpdate(nil)
		for _, counts := range test.restartCounts {
			publishRestartCounts(t, u, counts)
		}
		for range 2 {
			if state := publishRestartCounts(t, u, test.restartCounts[len(test.restartCounts)-1]); state.IsReady == test.isFailed {
				t.Errorf("%s: the state is %+v", name, state)
			}
		}
	}
}

func TestSharedRestartIsClearedAfterARestartOfTheController(t *testing.T) {
	restartedAt := time.Now().Add(-time.Hour)
	readHistory := func(finishedAt time.Time, isUpdated bool) podHistory {
		history, _ := podHistory{}.assignPod(&corev1.Pod{ObjectMeta: metav1.ObjectMeta{Name: "a"}, Status: corev1.PodStatus{ContainerStatuses: []corev1.ContainerStatus{{
			RestartCount: 1, LastTerminationState: corev1.ContainerState{Terminated: &corev1.ContainerStateTerminated{FinishedAt: metav1.NewTime(finishedAt)}},
		}}}}, nil, isUpdated)
		return history
	}
	for offset, isCleared := range map[time.Duration]bool{time.Second: true, -time.Hour: false} {
		history := readHistory(restartedAt, true).clearSharedRestart(map[int]podHistory{1: readHistory(restartedAt.Add(offset), false)})
		if (history.Failure == "") != isCleared {
			t.Errorf("with an offset of %v, the history is %+v", offset, history)
		}
	}
}

func TestCPUOfTheOnlyPodIsMeasured(t *testing.T) {
	u := newPublishingUpdate(map[string]int64{"0": 540, "1": 270})
	publishRestartCounts(t, u, []int32{0, 0})
	knownbug.Expect(t, "envelope-of-pods-not-enforced", publishRestartCounts(t, u, []int32{0}).CPUMillicores == 0, "a doubled CPU is not reported once the old pod is gone")
}

func TestOnlyASimultaneousRestartIsCleared(t *testing.T) {
	controls := map[int]podHistory{1: {RestartedAt: time.Now()}}
	earlier := podHistory{Failure: "restart", RestartedAt: time.Now().Add(-2 * sharedRestartWindow)}
	replaced, _ := podHistory{Name: "a", Failure: "restart", RestartedAt: time.Now()}.assignPod(nil, nil, true)
	for _, history := range []podHistory{earlier, replaced, {Failure: "eviction"}} {
		if history.clearSharedRestart(controls).Failure == "" {
			t.Errorf("the failure of %+v is cleared", history)
		}
	}
}

func TestCPUNeedsAPodOfTheOldTemplate(t *testing.T) {
	u := newPublishingUpdate(map[string]int64{"0": 440, "1": 270})
	if state := publishRestartCounts(t, u, []int32{0, 0}); state.CPUMillicores != 440 || state.BaselineMillicores != 270 {
		t.Errorf("beside an old pod, the state is %+v; expected 440m against 270m", state)
	}
	if state := publishRestartCounts(t, u, []int32{0}); state.CPUMillicores != 0 || state.BaselineMillicores != 0 {
		t.Errorf("without an old pod, the state is %+v; expected no CPU", state)
	}
}
