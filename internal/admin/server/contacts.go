package server

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	contactsPath    = "/internal/contacts"
	maxContactsSize = 1 << 20
	contactsTimeout = 2 * time.Second
)

// contactsClient uses no proxy from the environment and follows no redirect.
var contactsClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: contactsTimeout,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

func signContacts(key, encoded []byte) []byte {
	signer := hmac.New(sha256.New, key)
	signer.Write(encoded)
	return signer.Sum(nil)
}

// SendContacts sends contacts, signed with key, to the admin listener of a gateway, which has no internal listener.
func SendContacts(ctx context.Context, adminURL string, key []byte, contacts *pb.Contacts) error {
	encoded, err := contacts.MarshalVT()
	if err != nil {
		return err
	}
	body := bytes.NewReader(append(signContacts(key, encoded), encoded...))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, adminURL+contactsPath, body)
	if err != nil {
		return err
	}
	response, err := contactsClient.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// receiveContacts accepts replayed requests too, because contacts are only a hint.
func (o *Options) receiveContacts(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxContactsSize))
	contacts := &pb.Contacts{}
	isSigningKey := func(key []byte) bool { return hmac.Equal(body[:sha256.Size], signContacts(key, body[sha256.Size:])) }
	if err != nil || len(body) < sha256.Size || !slices.ContainsFunc(o.Credentials.ListContactsKeys(), isSigningKey) ||
		contacts.UnmarshalVT(body[sha256.Size:]) != nil {
		http.Error(writer, "the body is not signed with the cluster secret", http.StatusForbidden)
		return
	}
	o.Metadata.MergeContacts(contacts)
}
