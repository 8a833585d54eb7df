package auditlog

import (
	"context"
	"log/slog"
)

type unfilteredHandler struct{ slog.Handler }

func (unfilteredHandler) Enabled(context.Context, slog.Level) bool { return true }

// DeriveLogger returns a logger that marks its records as audit records, and writes them at every log level.
func DeriveLogger(logger *slog.Logger) *slog.Logger {
	return slog.New(unfilteredHandler{logger.With("log", "audit").Handler()})
}
