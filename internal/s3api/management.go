package s3api

import (
	"github.com/rangestore/rangestore/internal/accountapi"
	"github.com/rangestore/rangestore/internal/admission"
)

// executeManagement serves an authenticated request for the IAM, STS or provider API.
func (c *call) executeManagement() error {
	if err := c.refreshIdentity(); err != nil {
		return err
	}
	c.Context = c.withTenant(c.getCallerTenant())
	defer admission.FinishRequest(c.Context)
	c.setConditions()
	c.minCommandVersion = c.server.cluster.GetClusterVersion()
	if err := c.requireVersion5("The management API"); err != nil {
		return err
	}
	response, err := c.server.accounts.HandleRequest(c.Context, &accountapi.Request{
		Service: c.identity.Service, Method: c.Method, Path: c.DecodedPath, Query: c.Query, Body: c.identity.Content,
		Principal: c.identity.Principal, Conditions: &c.conditions, Now: c.getCurrentTime(), ID: c.requestID.String(),
		ClusterVersion: c.minCommandVersion, Evaluations: c.server.evaluations, ReserveMemory: c.waitForDocumentMemory,
	})
	if c.managementCall, c.auditDetails = response.CallName, response.AuditDetails; err != nil {
		return err
	}
	return c.sendContent(response.Status, response.ContentType, response.Body)
}

// sendManagementError answers in the protocol of the request's service.
func (c *call) sendManagementError(err error) {
	code, message := c.describeError(err)
	response := accountapi.FormatError(c.identity.Service, getStatus(code), code, message, c.requestID.String())
	c.writeContent(response.Status, response.ContentType, response.Body)
}
