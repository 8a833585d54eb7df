package rpc

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rawsocket"
)

var mirrorMethod = NewMethod[pb.Attribute, pb.Attribute](201, LaneShard)

// recordingStream records both directions of a client's connection, and can damage a payload that it sends.
type recordingStream struct {
	stream
	mutex          sync.Mutex
	sent, received []byte
	// damagePayload, if set, replaces a payload that is written from its own buffer. A shorter one ends the connection.
	damagePayload func(payload []byte) []byte
}

func (s *recordingStream) recordBytes(record *[]byte, content []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*record = append(*record, content...)
}

func (s *recordingStream) Read(destination []byte) (int, error) {
	count, err := s.stream.Read(destination)
	s.recordBytes(&s.received, destination[:count])
	return count, err
}

func (s *recordingStream) Write(source []byte) (int, error) {
	s.recordBytes(&s.sent, source)
	return s.stream.Write(source)
}

func (s *recordingStream) TryWritePair(head, tail []byte) (int, error) {
	return s.WritePair(head, tail)
}

func (s *recordingStream) WritePair(head, tail []byte) (int, error) {
	size := len(tail)
	if size > 0 && s.damagePayload != nil {
		if tail = s.damagePayload(slices.Clone(tail)); len(tail) < size {
			defer s.Close()
		}
	}
	_, err := s.Write(slices.Concat(head, tail))
	return len(head) + size, err
}

// findContent reports in which directions content was visible.
func (s *recordingStream) findContent(content []byte) [2]bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return [2]bool{bytes.Contains(s.sent, content), bytes.Contains(s.received, content)}
}

// mirrorPair is a connected client and a server that returns each request.
type mirrorPair struct {
	server      *Server
	client      *Client
	wire        *recordingStream
	handleCount atomic.Int64
}

func newTestCredentials(t testing.TB, isFormerRelease bool) *Credentials {
	credentials, err := NewCredentials([]byte("the secret of this test"))
	require.NoError(t, err)
	if isFormerRelease {
		credentials.protocolNames = []string{protocolName}
	}
	return credentials
}

func startMirrorPair(t testing.TB, isFormerClient, isFormerServer bool, damagePayload func([]byte) []byte) *mirrorPair {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	pair := &mirrorPair{wire: &recordingStream{damagePayload: damagePayload}}
	pair.server = NewServer(listener.Addr().String(), newTestCredentials(t, isFormerServer), slog.New(slog.DiscardHandler))
	mirrorMethod.HandleAsync(pair.server, func(request *pb.Attribute, payload buffer.Slice, reply Reply[*pb.Attribute]) {
		pair.handleCount.Add(1)
		reply.SendWithPayload(request, payload)
		payload.Release()
	})
	pair.server.Start(listener)
	t.Cleanup(pair.server.Close)
	dialed, err := net.Dial("tcp", pair.server.address)
	require.NoError(t, err)
	pair.wire.stream = rawsocket.WrapConnection(dialed)
	dial := func(context.Context, string) (net.Conn, error) { return pair.wire, nil }
	pair.client = NewClient(ClientOptions{Credentials: newTestCredentials(t, isFormerClient), Dial: dial})
	t.Cleanup(pair.client.Close)
	_, err = mirrorMethod.Call(t.Context(), pair.client, pair.server.address, &pb.Attribute{})
	require.NoError(t, err)
	pair.handleCount.Store(0)
	return pair
}

func (p *mirrorPair) checkMirror(t *testing.T, method Method[*pb.Attribute, *pb.Attribute], message, payload []byte) {
	request := &pb.Attribute{Value: message}
	response, received, err := method.CallWithPayload(t.Context(), p.client, p.server.address, request, buffer.Slice{Bytes: payload})
	assert.NoError(t, err)
	assert.True(t, request.EqualVT(response) && bytes.Equal(payload, received.Bytes), "payload of %d bytes", len(payload))
	received.Release()
}

func makeRandomBytes(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

func TestOnlyDeclaredCiphertextBypassesTLSAndOnlyBetweenCurrentReleases(t *testing.T) {
	for _, test := range []struct {
		name                                              string
		isFormerClient, isFormerServer, request, response bool
		expectedVisibility                                [2]bool
	}{
		{name: "undeclared"},
		{name: "request", request: true, expectedVisibility: [2]bool{true, false}},
		{name: "response", response: true, expectedVisibility: [2]bool{false, true}},
		{name: "former client", isFormerClient: true, request: true, response: true},
		{name: "former server", isFormerServer: true, request: true, response: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			pair, method := startMirrorPair(t, test.isFormerClient, test.isFormerServer, nil), mirrorMethod
			if test.request {
				method = method.WithCiphertext(new(Authenticator))
			}
			if test.response {
				method = method.WithUnverifiedResponse()
			}
			for seed, size := range []int{maxCopiedPayloadSize + 1, 64 << 10, 1 << 20} {
				message, payload := makeRandomBytes(100, 32), makeRandomBytes(byte(seed), size)
				pair.checkMirror(t, method, message, payload)
				require.Equal(t, test.expectedVisibility, pair.wire.findContent(payload[:32]))
				require.Equal(t, [2]bool{}, pair.wire.findContent(message))
			}
		})
	}
}

func TestPayloadsInsideAndOutsideTLSShareAConnection(t *testing.T) {
	pair := startMirrorPair(t, false, false, nil)
	var callers sync.WaitGroup
	for seed := range byte(8) {
		callers.Go(func() {
			random, content := rand.New(rand.NewPCG(uint64(seed), 0)), makeRandomBytes(seed, 512<<10)
			var authenticator Authenticator
			bypassing := mirrorMethod.WithCiphertext(&authenticator).WithUnverifiedResponse()
			methods := []Method[*pb.Attribute, *pb.Attribute]{mirrorMethod, bypassing}
			for index := range 60 {
				payload := content[index:][:random.IntN(256<<10>>random.IntN(6))]
				pair.checkMirror(t, methods[random.IntN(2)], content[:random.IntN(40<<10>>random.IntN(12))], payload)
			}
		})
	}
	callers.Wait()
}

func TestDamagedPayloadReachesNoHandler(t *testing.T) {
	for name, damagePayload := range map[string]func([]byte) []byte{
		"first bit":      func(payload []byte) []byte { payload[0] ^= 1; return payload },
		"last bit":       func(payload []byte) []byte { payload[len(payload)-1] ^= 0x80; return payload },
		"swapped halves": func(payload []byte) []byte { return slices.Concat(payload[len(payload)/2:], payload[:len(payload)/2]) },
		"inserted byte":  func(payload []byte) []byte { return slices.Insert(payload, 100, 0) },
		"truncated":      func(payload []byte) []byte { return payload[:len(payload)-1] },
	} {
		t.Run(name, func(t *testing.T) {
			pair, payload := startMirrorPair(t, false, false, damagePayload), buffer.Slice{Bytes: makeRandomBytes(1, 1<<20)}
			method := mirrorMethod.WithCiphertext(new(Authenticator))
			_, _, err := method.CallWithPayload(t.Context(), pair.client, pair.server.address, &pb.Attribute{}, payload)
			require.ErrorIs(t, err, ErrUnreachable)
			pair.server.Close()
			require.Zero(t, pair.handleCount.Load())
		})
	}
}

func TestAuthenticatorHasOneKeyPerPayload(t *testing.T) {
	var authenticator Authenticator
	content := makeRandomBytes(1, 64)
	first := slices.Clone(authenticator.encodeFor(content[:32]))
	require.Equal(t, first, authenticator.encodeFor(content[:32]))
	second := [authenticatorSize]byte(authenticator.encodeFor(content[32:]))
	require.NotEqual(t, first[:macKeySize], second[:macKeySize])
	require.NoError(t, verifyPayload(&second, content[32:]))
	require.ErrorIs(t, verifyPayload(&second, content[:32]), errPayloadAltered)
}
