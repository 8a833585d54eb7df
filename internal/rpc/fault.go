package rpc

import (
	"errors"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/buffer"
)

// Fault is what a test does to one request. A call whose request or response is dropped fails with
// ErrUnreachable after Delay.
type Fault struct {
	// Delay lets later requests overtake this one.
	Delay                     time.Duration
	DropRequest, DropResponse bool
	// DuplicateDelay, if positive, delivers a second copy that much later than the first.
	DuplicateDelay time.Duration
}

var errInjected = errors.New("injected fault")

// encodedMessage is a request that is sent after its caller has returned.
type encodedMessage []byte

func (m encodedMessage) SizeVT() int { return len(m) }

func (m encodedMessage) MarshalToSizedBufferVT(destination []byte) (int, error) {
	return copy(destination, m), nil
}

func (encodedMessage) UnmarshalVT([]byte) error { return errors.ErrUnsupported }

func (c *clientConnection) sendWithFault(fault Fault, header frameHeader, request Message, payload buffer.Slice, done callback) Pending {
	encoded := encodedMessage(appendMessage(nil, request, request.SizeVT()))
	payload = buffer.Slice{Bytes: slices.Clone(payload.Bytes)}
	// The copies are sent on other goroutines, which cannot share an Authenticator.
	header.flags &^= flagBypass | flagAuthenticator
	pending := c.calls.addCall(done)
	sendOneWay := func() { _ = c.sendFrame(header, encoded, payload) }
	if fault.DuplicateDelay > 0 {
		time.AfterFunc(fault.Delay+fault.DuplicateDelay, sendOneWay)
	}
	time.AfterFunc(fault.Delay, func() {
		err := wrapUnreachable(c.address, errInjected)
		switch {
		case fault.DropRequest:
		case fault.DropResponse:
			sendOneWay()
		default:
			callHeader := header
			callHeader.callID = pending.callID
			err = c.sendFrame(callHeader, encoded, payload)
		}
		if err != nil && pending.Cancel() {
			done.failCall(err)
		}
	})
	return pending
}
