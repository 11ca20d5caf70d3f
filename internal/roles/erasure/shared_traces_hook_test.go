package erasure

import "github.com/torvik/tombline/internal/roles/discovery"

func (s *Service) GetSharedTraces() discovery.SharedTraceStore { return sharedTraceStore{s} }
