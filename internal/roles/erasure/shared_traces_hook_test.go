package erasure

import "github.com/torvik/tombline/internal/roles/links/discovery"

func (s *Service) GetSharedTraces() discovery.SharedTraceStore { return sharedTraceStore{s} }
