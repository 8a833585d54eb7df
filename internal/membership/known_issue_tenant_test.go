package membership

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/policy"
)

// sharedPolicyController gives the user of every key the same policy.
type sharedPolicyController struct{ document []byte }

func (c sharedPolicyController) CallController(_ context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	loaded := &pb.Principals{}
	for _, name := range request.GetLoadPrincipals().GetNames() {
		loaded.Principals = append(loaded.Principals, &pb.Principal{
			Key: &pb.AccessKey{Id: name.KeyId}, Account: &pb.Account{}, User: &pb.User{InlinePolicies: []*pb.PolicyDocument{{Content: c.document}}},
		})
	}
	return &pb.ControlResponse{Principals: loaded}, nil
}

// The test is not parallel, because it counts allocations. One goroutine runs callController for the keys of all tenants.
func TestKnownIssueKeyLoaderCompilesASharedPolicyForEachKey(t *testing.T) {
	const keyCount = 10
	statements := slices.Repeat([]string{`{"Effect": "Allow", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::acme/*"}`}, 100)
	document := []byte(`{"Statement": [` + strings.Join(statements, ",") + `]}`)
	compilationCost := testing.AllocsPerRun(1, func() {
		_, err := policy.CompileIdentityPolicy(document)
		require.NoError(t, err)
	})
	loader := &principalLoader{controller: sharedPolicyController{document}, tracker: &accesscache.Tracker{}}
	var batch []*principalLoad
	for index := range keyCount {
		batch = append(batch, &principalLoad{name: principalName{keyID: fmt.Sprint(index)}})
	}
	loadCost := testing.AllocsPerRun(1, func() { require.Equal(t, keyCount, loader.callController(t.Context(), batch)) })
	knownissue.RequireSymptom(t, loadCost > compilationCost*keyCount/2, "the only loader of keys compiles a shared policy again for each key")
}
