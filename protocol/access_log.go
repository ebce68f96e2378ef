package protocol

// PatientReader is the reader, and the role, of an access that the patient signed.
const PatientReader = "patient"

// The resources whose reads a replica records in its access log.
const (
	ResourceAudit     = "audit"
	ResourceReceipt   = "receipt"
	ResourceExport    = "export"
	ResourceModel     = "model"
	ResourceManifest  = "manifest"
	ResourceAccessLog = "access-log"
)

// ListResources returns every resource of the access log.
func ListResources() []string {
	return []string{ResourceAudit, ResourceReceipt, ResourceExport, ResourceModel, ResourceManifest, ResourceAccessLog}
}
