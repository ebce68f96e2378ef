package bench

import (
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func (o Options) configureArchive(clusterDirectory string) error {
	if o.ArchivePath == "" {
		return nil
	}
	location, err := objectstore.LoadLocation(o.ArchivePath)
	if err != nil {
		return err
	}
	return provision.ConfigureArchive(clusterDirectory, location)
}
