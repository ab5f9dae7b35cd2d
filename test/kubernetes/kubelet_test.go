package kubernetes

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"

	"github.com/kobaltline/twin/test/testsupport"
)

// kubelet reports a status for each pod of the namespace shop that has no scheduling gate. An image with "crash" in its name never becomes ready.
type kubelet struct {
	client *http.Client
	url    string

	mutex sync.Mutex
	// pausedImage is that of the pods which stay in their start, while at least maxRunningCount of them run.
	pausedImage     string
	maxRunningCount int
	// startedCounts counts the pods that have ever lacked a gate, and maxCounts the most that did so at once. Both are by image.
	startedCounts, maxCounts map[string]int
	isStarted                map[string]bool
}

func startKubelet(t *testing.T, plane *controlPlane) *kubelet {
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(testsupport.RequireValue(os.ReadFile(filepath.Join(plane.directory, "apiserver.crt"))))
	k := &kubelet{
		client: &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}}}, url: "https://" + plane.address + "/api/v1/namespaces/shop/pods",
		startedCounts: map[string]int{}, maxCounts: map[string]int{}, isStarted: map[string]bool{},
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(200 * time.Millisecond) {
			k.reportPods(t.Context())
		}
	})
	return k
}

// sendRequest returns nil after an error, and the next report repeats it.
func (k *kubelet) sendRequest(ctx context.Context, method, path, patch string) []byte {
	request := testsupport.RequireValue(http.NewRequestWithContext(ctx, method, k.url+path, strings.NewReader(patch)))
	request.Header = http.Header{"Authorization": {"Bearer " + adminToken}, "Content-Type": {"application/merge-patch+json"}}
	response, err := k.client.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return body
}

func (k *kubelet) reportPods(ctx context.Context) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	var pods corev1.PodList
	_ = json.Unmarshal(k.sendRequest(ctx, http.MethodGet, "", ""), &pods)
	counts, runningCounts := map[string]int{}, map[string]int{}
	for _, pod := range pods.Items {
		if pod.Status.Phase == corev1.PodRunning {
			runningCounts[pod.Spec.Containers[0].Image]++
		}
	}
	for _, pod := range pods.Items {
		if len(pod.Spec.SchedulingGates) > 0 || pod.DeletionTimestamp != nil {
			continue
		}
		container := pod.Spec.Containers[0]
		counts[container.Image]++
		k.maxCounts[container.Image] = max(k.maxCounts[container.Image], counts[container.Image])
		if !k.isStarted[pod.Name] {
			k.isStarted[pod.Name] = true
			k.startedCounts[container.Image]++
		}
		if pod.Status.Phase != corev1.PodPending || container.Image == k.pausedImage && runningCounts[container.Image] >= k.maxRunningCount {
			continue
		}
		runningCounts[container.Image]++
		isReady, state := "True", `"ready": true, "restartCount": 0, "state": {"running": {}}`
		if strings.Contains(container.Image, "crash") {
			isReady, state = "False", `"ready": false, "restartCount": 1, "state": {"waiting": {"reason": "CrashLoopBackOff"}}`
		}
		k.sendRequest(ctx, http.MethodPatch, "/"+pod.Name+"/status", fmt.Sprintf(
			`{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": %q}], "containerStatuses": [{"name": %q, "image": %q, "imageID": "", %s}]}}`,
			isReady, container.Name, container.Image, state))
	}
}

// pauseImage keeps the new pods of image from becoming ready, and ends the pause of any other.
func (k *kubelet) pauseImage(image string) { k.limitRunningPods(image, 0) }

// limitRunningPods is pauseImage, except that it starts pods until maxRunningCount of them run.
func (k *kubelet) limitRunningPods(image string, maxRunningCount int) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.pausedImage, k.maxRunningCount = image, maxRunningCount
}

// countPods returns how many pods of image have started so far, and the most that have run at once.
func (k *kubelet) countPods(ctx context.Context, image string) (startedCount, maxCount int) {
	k.reportPods(ctx)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.startedCounts[image], k.maxCounts[image]
}
