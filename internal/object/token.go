package object

import "github.com/rangestore/rangestore/internal/pb"

// IsPackableToken reports whether token is that of an UploadPart, whose part record describes its outcome.
func IsPackableToken(token *pb.RequestToken) bool {
	return token != nil && len(token.Id) == IDSize && len(token.DeclaredBody) > 0 &&
		!token.IsGenerated && token.Attempt == nil && len(token.FormerId)+len(token.OperationId) == 0
}
