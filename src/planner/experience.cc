#include "planner/experience.h"

namespace nearjoin {
namespace {

// A shorter phase tells more about round trips than about speeds.
constexpr double kTellingSeconds = 2;

}  // namespace

Experience Learn(Experience known, const Plan& plan, const Report& report) {
  const Layout& layout = plan.layout();
  known.set_stripes_name(plan.stripes_name());
  known.set_stripes(layout.stripes());
  known.set_copies(layout.copies());
  known.set_workers(layout.most_workers() > 0 ? layout.most_workers() : plan.fleet().workers());
  known.set_exchanges_base(layout.exchanges_base());

  // Faults and takeovers stretch the phases, and so does the fetching of single vectors.
  if (report.counters().workers_lost() > 0 || report.resumed_tasks() > 0 || layout.holds_codes())
    return known;
  if (report.reading_seconds() > kTellingSeconds)
    known.set_store_bytes(static_cast<double>(report.counters().bytes_read()) / report.reading_seconds());
  if (report.busy_seconds() < kTellingSeconds || !plan.spec().match_on().empty() ||
      plan.spec().tuning().no_prune())
    return known;
  if (known.base_url() != plan.spec().base().url()) {
    known.set_base_url(plan.spec().base().url());
    known.clear_exact_core_ops();
    known.clear_approx_core_ops();
  }
  const double operations = 2.0 * plan.base().dims() * static_cast<double>(report.counters().pairs());
  const double core_ops = operations / (report.busy_seconds() * plan.fleet().threads());
  plan.has_approx() ? known.set_approx_core_ops(core_ops) : known.set_exact_core_ops(core_ops);
  return known;
}

Speeds SpeedsOf(const Fleet& fleet, const JobSpec& spec) {
  const Experience& known = fleet.experience();
  Speeds speeds;
  if (known.store_bytes() > 0) speeds.store_bytes = known.store_bytes();
  const double core_ops = spec.approx() ? known.approx_core_ops() : known.exact_core_ops();
  if (core_ops > 0 && known.base_url() == spec.base().url() && !spec.tuning().no_prune())
    speeds.core_ops = core_ops;
  return speeds;
}

}  // namespace nearjoin
