// Package rpc carries typed calls between nodes over long-lived mutual-TLS connections.
//
// A frame is a protobuf message and an optional payload that bypasses protobuf. Each connection has
// one writer that sends whatever is queued when its previous write ends, so calls batch by
// themselves, and no frame waits for a timer. Connections open on demand and close when idle.
//
// Invariants:
//
//  1. The callback of a call runs exactly once, partial responses aside, unless Cancel returns true.
//     A peer that is dead, paused or partitioned fails its calls within about 5 seconds.
//  2. Frames of one class on one lane, except LaneBulk, arrive in order, but any of them may be lost.
//  3. A frame from another cluster is never dispatched.
//  4. Senders keep their payload reference, and rpc takes its own. Receivers own the payload that
//     they are given, and release it.
//  5. Callbacks and asynchronous handlers must not block. They run on a connection's reader or, for
//     a call to the node's own address or one that fails at once, on the caller's goroutine before
//     Start returns. So hold no lock across Start that the callback takes.
//  6. Only a payload that the caller declares to be ciphertext travels outside TLS. An altered
//     request payload closes the connection, and reaches no handler.
//  7. A connection is open only while both sides hold a common cluster secret.
//  8. A peer to which calls stall although small messages pass is reported by Client.IsStalled within about 4 seconds.
package rpc

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
)

// ErrUnreachable wraps every transport failure. The request may or may not have been executed.
var ErrUnreachable = errors.New("node is unreachable")

// Message is a protobuf message with vtprotobuf methods.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// MethodID identifies a method on the wire.
type MethodID uint8

// Lane selects a connection to a peer, so that one kind of traffic never queues behind another.
type Lane uint8

// The lanes.
const (
	LaneCommand Lane = iota
	LaneRaft
	// LaneShard carries small shards.
	LaneShard
	// LaneBackground carries snapshots, repair and administration.
	LaneBackground
	// laneProbe carries only the calls of pathProbe.
	laneProbe
	// LaneBulk carries large shards, on several connections when one is busy.
	LaneBulk
)

// Method is the typed name of a remote procedure.
type Method[Request, Response Message] struct {
	ID              MethodID
	options         callOptions
	newRequest      func() Request
	deliverResponse responseDecoder
}

type callOptions struct {
	lane          Lane
	flags         frameFlags
	label         admission.Label
	authenticator *Authenticator
}

type messagePointer[Value any] interface {
	*Value
	Message
}

// declaredIDs is filled during package initialization.
var declaredIDs [1 << 8]atomic.Bool

// NewMethod declares a method, as in NewMethod[pb.Request, pb.Response](id, lane). It panics if the program has declared id before.
func NewMethod[Request, Response any, RequestPointer messagePointer[Request], ResponsePointer messagePointer[Response]](
	id MethodID, lane Lane,
) Method[RequestPointer, ResponsePointer] {
	if declaredIDs[id].Swap(true) {
		panic(fmt.Sprintf("method ID %d is declared twice", id))
	}
	return Method[RequestPointer, ResponsePointer]{
		ID: id, options: callOptions{lane: lane},
		newRequest: func() RequestPointer { return new(Request) },
		deliverResponse: func(done any, encoded []byte, payload buffer.Slice, err error) {
			var response ResponsePointer
			if err == nil {
				response = new(Response)
				err = response.UnmarshalVT(encoded)
			}
			done.(func(ResponsePointer, buffer.Slice, error))(response, payload, err)
		},
	}
}

// WithLane returns the same method on another lane.
func (m Method[Request, Response]) WithLane(lane Lane) Method[Request, Response] {
	m.options.lane = lane
	return m
}

// WithLabel returns the same method for work with label. Each class has its own connections.
func (m Method[Request, Response]) WithLabel(label admission.Label) Method[Request, Response] {
	m.options.label = label
	return m
}

// WithCiphertext returns the same method for a request whose payload is ciphertext in every byte, and may therefore
// bypass TLS. The handler receives it only if it is unaltered.
func (m Method[Request, Response]) WithCiphertext(authenticator *Authenticator) Method[Request, Response] {
	m.options.flags |= flagBypass | flagAuthenticator
	m.options.authenticator = authenticator
	return m
}

// WithUnverifiedResponse returns the same method for a caller that knows the response's payload to be ciphertext, and
// authenticates it itself. That payload may bypass TLS, and arrive altered.
func (m Method[Request, Response]) WithUnverifiedResponse() Method[Request, Response] {
	m.options.flags |= flagUnverifiedResponse
	return m
}

// Start begins a call without blocking. request is encoded before Start returns. A full send queue
// gives object.SlowDown, and a handler's error arrives as an *object.Error.
func (m Method[Request, Response]) Start(client *Client, address string, request Request, payload buffer.Slice,
	done func(Response, buffer.Slice, error),
) Pending {
	return client.startCall(address, m.ID, &m.options, request, payload, callback{m.deliverResponse, done})
}

// Send sends a message that has no response. Delivery is not guaranteed; an error means that it was
// not queued.
func (m Method[Request, Response]) Send(client *Client, address string, request Request) error {
	return client.sendRequest(address, m.ID, &m.options, request, buffer.Slice{}, callback{}).err
}

// Call performs a call and waits for its response.
func (m Method[Request, Response]) Call(ctx context.Context, client *Client, address string, request Request) (Response, error) {
	response, payload, err := m.CallWithPayload(ctx, client, address, request, buffer.Slice{})
	payload.Release()
	return response, err
}

// CallWithPayload is Call with a payload in each direction.
func (m Method[Request, Response]) CallWithPayload(ctx context.Context, client *Client, address string, request Request,
	payload buffer.Slice,
) (Response, buffer.Slice, error) {
	type result struct {
		response Response
		payload  buffer.Slice
		err      error
	}
	results := make(chan result, 1)
	pending := m.Start(client, address, request, payload, func(response Response, payload buffer.Slice, err error) {
		results <- result{response, payload, err}
	})
	select {
	case received := <-results:
		return received.response, received.payload, received.err
	case <-ctx.Done():
		pending.Cancel()
		var none Response
		return none, buffer.Slice{}, fmt.Errorf("call method %d on %s: %w", m.ID, address, context.Cause(ctx))
	}
}

// HandleAsync registers a handler that must not block, and that answers once through reply, at any
// later time. The handler of a one-way message need not answer.
func (m Method[Request, Response]) HandleAsync(server *Server, handle func(request Request, payload buffer.Slice, reply Reply[Response])) {
	server.setHandler(m.ID, func(encoded []byte, payload buffer.Slice, target replyTarget) {
		request := m.newRequest()
		if err := request.UnmarshalVT(encoded); err != nil {
			payload.Release()
			target.sendResponse(nil, buffer.Slice{}, fmt.Errorf("decode request of method %d: %w", m.ID, err))
			return
		}
		handle(request, payload, Reply[Response]{target})
	})
}

// Handle registers a handler that runs on its own goroutine. ctx ends when the connection does.
func (m Method[Request, Response]) Handle(server *Server, handle func(ctx context.Context, request Request) (Response, error)) {
	m.HandleAsync(server, func(request Request, payload buffer.Slice, reply Reply[Response]) {
		payload.Release()
		reply.Run(server, func(ctx context.Context) (Response, error) { return handle(ctx, request) })
	})
}

// Reply answers one call.
type Reply[Response Message] struct{ target replyTarget }

// GetLabel returns the label that the caller gave to WithLabel.
func (r Reply[Response]) GetLabel() admission.Label { return r.target.label }

// Send answers with response or, if it is not nil, with err. It does not block.
func (r Reply[Response]) Send(response Response, err error) {
	r.target.sendResponse(response, buffer.Slice{}, err)
}

// SendPartial passes response to the callback of Start, and leaves the call in progress. It must return before the final
// answer is sent. A response that does not fit in the send queue is lost, and Cancel does not wait for one that is being delivered.
func (r Reply[Response]) SendPartial(response Response) {
	if r.target.callID != 0 {
		_ = r.target.responder.sendFrame(frameHeader{kind: framePartialResponse, callID: r.target.callID}, response, buffer.Slice{})
	}
}

// SendWithPayload answers with response and payload. The caller keeps its payload reference.
func (r Reply[Response]) SendWithPayload(response Response, payload buffer.Slice) {
	r.target.sendResponse(response, payload, nil)
}

// Run answers with the result of handle, which runs on its own goroutine, or with object.SlowDown
// if the server has too many of them for the call's class.
func (r Reply[Response]) Run(server *Server, handle func(ctx context.Context) (Response, error)) {
	if err := server.startTask(r.target.label.Class, func() { r.Send(handle(r.target.responder.getContext())) }); err != nil {
		r.target.sendResponse(nil, buffer.Slice{}, err)
	}
}
