package transport

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

func echoStream(stream *Stream) {
	for {
		message, err := stream.Receive(context.Background())
		if err != nil || stream.Send(message) != nil {
			return
		}
	}
}

// startPair starts two nodes with the handlers of template.
func startPair(t *testing.T, template Config) (first, second *Node) {
	t.Helper()
	t.Parallel()
	identity := transporttest.LoadIdentity(t, transporttest.IssueCredentials(t)[pki.RoleWorker])
	template.ServerTLS, template.ClientTLS = identity.ServerTLS(pki.RoleWorker), identity.ClientTLS(pki.RoleWorker)
	startNode := func() *Node {
		template.Listener = transporttest.Listen(t)
		template.Address = template.Listener.Addr().String()
		node := New(template)
		node.Start()
		t.Cleanup(node.Close)
		return node
	}
	return startNode(), startNode()
}

func openStream(t *testing.T, node *Node, address string) *Stream {
	t.Helper()
	stream, err := node.OpenStream(t.Context(), address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(stream.Close)
	return stream
}

func checkEcho(t *testing.T, stream *Stream, size int) {
	t.Helper()
	message := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(stream.id)}).Read(message)
	if err := stream.Send(message); err != nil {
		t.Error(err)
	}
	if reply, err := stream.Receive(t.Context()); err != nil || !bytes.Equal(reply, message) {
		t.Errorf("echo of %d bytes returned %d different bytes, error %v", size, len(reply), err)
	}
}

func TestConcurrentStreamsInBothDirectionsShareOneConnection(t *testing.T) {
	first, second := startPair(t, Config{HandleStream: echoStream})
	checkEcho(t, openStream(t, first, second.config.Address), 1)
	var group sync.WaitGroup
	for range 4 {
		for _, stream := range []*Stream{openStream(t, first, second.config.Address), openStream(t, second, first.config.Address)} {
			group.Go(func() {
				for _, size := range []int{0, fragmentBytes, fragmentBytes + 1, 2 << 20} {
					checkEcho(t, stream, size)
				}
			})
		}
	}
	group.Wait()
	if first.ConnectionCount() != 1 || second.ConnectionCount() != 1 {
		t.Errorf("nodes have %d and %d connections, expected 1", first.ConnectionCount(), second.ConnectionCount())
	}
}

func TestBatchesArriveInOrderWithTheirRoute(t *testing.T) {
	const batchCount = 20000
	expectedRoute := Route{Run: 1 << 40, Attempt: 3, Source: 199, Destination: 7}
	var receivedCount atomic.Uint64
	first, second := startPair(t, Config{HandleBatch: func(route Route, batch []byte) {
		if index := receivedCount.Add(1) - 1; route != expectedRoute || binary.LittleEndian.Uint64(batch) != index {
			t.Errorf("batch %d is %v with route %+v", index, batch, route)
		}
	}})
	connection, err := first.Connect(t.Context(), second.config.Address)
	if err != nil {
		t.Fatal(err)
	}
	var buffer []byte
	for index := range uint64(batchCount) {
		buffer = binary.LittleEndian.AppendUint64(buffer[:0], index)
		connection.SendBatch(expectedRoute, buffer)
	}
	connection.Release()
	testsupport.WaitUntil(t, "all batches arrive", func() bool { return receivedCount.Load() == batchCount })
}

func TestMessagesSentBeforeCloseAreDelivered(t *testing.T) {
	first, second := startPair(t, Config{HandleStream: func(stream *Stream) { _ = stream.Send([]byte("last")) }})
	stream := openStream(t, first, second.config.Address)
	<-stream.Context().Done()
	if message, err := stream.Receive(t.Context()); string(message) != "last" || err != nil {
		t.Errorf("Receive = %q, %v; expected the last message", message, err)
	}
	if _, err := stream.Receive(t.Context()); err == nil {
		t.Error("Receive succeeded after the end of the stream")
	}
}

func TestOneWayCutFailsBothSides(t *testing.T) {
	for _, direction := range []string{"to target", "from target"} {
		t.Run(direction, func(t *testing.T) {
			first, second := startPair(t, Config{HandleStream: echoStream})
			proxy := transporttest.StartProxy(t, second.config.Address)
			stream := openStream(t, first, proxy.Address)
			checkEcho(t, stream, 1)
			proxy.CutToTarget.Store(direction == "to target")
			proxy.CutFromTarget.Store(direction == "from target")

			_, err := stream.Receive(t.Context())
			if peerError, ok := errors.AsType[*PeerError](err); !ok || peerError.Address != proxy.Address {
				t.Errorf("Receive returned %v, expected a PeerError for %s", err, proxy.Address)
			}
			testsupport.WaitUntil(t, "the accepting side fails", func() bool { return second.ConnectionCount() == 0 })
			if _, err := first.Connect(t.Context(), proxy.Address); err == nil {
				t.Error("Connect succeeded through a cut proxy")
			}

			proxy.CutToTarget.Store(false)
			proxy.CutFromTarget.Store(false)
			checkEcho(t, openStream(t, first, proxy.Address), 1)
		})
	}
}

func TestProbeFindsLostBatch(t *testing.T) {
	first, second := startPair(t, Config{HandleBatch: func(Route, []byte) {}})
	proxy := transporttest.StartProxy(t, second.config.Address)
	connection, err := first.Connect(t.Context(), proxy.Address)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Release()
	connection.SendBatch(Route{}, []byte("delivered"))
	connection.Probe()
	testsupport.WaitUntil(t, "the batch is confirmed", func() bool {
		connection.mutex.Lock()
		defer connection.mutex.Unlock()
		return connection.liveness.confirmedBatches == 1
	})

	proxy.CutToTarget.Store(true)
	connection.SendBatch(Route{}, []byte("lost"))
	connection.Probe()
	testsupport.WaitUntil(t, "the connection fails", func() bool { return connection.Context().Err() != nil })
}

func TestConnectionIsClosedOnlyWhenBothSidesAreIdle(t *testing.T) {
	first, second := startPair(t, Config{HandleStream: echoStream})
	stream := openStream(t, first, second.config.Address)
	checkEcho(t, stream, 1)
	stream.Close()
	held, err := second.Connect(t.Context(), first.config.Address)
	if err != nil {
		t.Fatal(err)
	}
	expireIdleTimers := func() {
		stream.connection.idleTicks.Store(idleTickCount)
		held.idleTicks.Store(idleTickCount)
	}
	testsupport.WaitUntil(t, "the idle side retires the connection", func() bool {
		expireIdleTimers()
		return held.retiredByPeer.Load()
	})
	lastStream := held.openStream()
	checkEcho(t, lastStream, 1)
	lastStream.Close()
	testsupport.WaitUntil(t, "both sides close the connection", func() bool {
		expireIdleTimers()
		return first.ConnectionCount()+second.ConnectionCount() == 0
	})
}

func TestWorkerOfAnotherClusterIsRefused(t *testing.T) {
	first, second := startPair(t, Config{})
	foreign := transporttest.LoadIdentity(t, transporttest.IssueCredentials(t)[pki.RoleWorker])
	first.config.ClientTLS = foreign.ClientTLS(pki.RoleWorker)
	if _, err := first.Connect(t.Context(), second.config.Address); err == nil {
		t.Error("Connect succeeded with another authority's credentials")
	}
}

func FuzzReadFrame(f *testing.F) {
	route := Route{Run: 1}.encode()
	f.Add(appendFrame(nil, frameBatch, route[:], []byte("events")))
	f.Add(appendFrame(nil, framePing, nil, []byte{1}))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := frameReader{source: bufio.NewReader(bytes.NewReader(data))}
		kind, payload, err := reader.readFrame()
		if err == nil && (len(payload) < minPayloadBytes[kind] || !bytes.HasPrefix(data, appendFrame(nil, kind, nil, payload))) {
			t.Errorf("frame of type %d with payload %x is too short or differs from the input", kind, payload)
		}
	})
}
