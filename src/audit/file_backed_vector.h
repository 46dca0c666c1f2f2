#pragma once

#include <cstring>
#include <memory>
#include <vector>

#include "common/temporary_directory.h"
#include "io/file_system.h"

namespace lemark {

// A sequence that keeps only its latest elements in memory, and the others in a temporary file.
// Not thread-safe, including its const methods.
template <typename Element>
class FileBackedVector {
  static_assert(std::is_trivially_copyable_v<Element>);

 public:
  FileBackedVector() = default;
  FileBackedVector(std::initializer_list<Element> elements) : tail_(elements) {}
  FileBackedVector(const FileBackedVector& other) { append_elements(other, 0); }
  FileBackedVector(FileBackedVector&&) noexcept = default;
  FileBackedVector& operator=(const FileBackedVector&) = delete;
  FileBackedVector& operator=(FileBackedVector&&) noexcept = default;

  size_t size() const { return stored_count_ + tail_.size(); }
  Element back() const { return get_element(size() - 1); }
  Element get_element(size_t position) const {
    if (position >= stored_count_) return tail_.at(position - stored_count_);
    if (position - page_position_ >= page_.size()) read_page(position - position % page_element_count);
    return page_[position - page_position_];
  }
  // Returns the position of the first element whose key is at least `key`. The keys must be sorted.
  size_t find_lower_bound(const auto& key, const auto& get_key) const {
    size_t begin = !tail_.empty() && get_key(tail_.front()) <= key ? stored_count_ : 0;
    for (size_t end = size(); begin < end;) {
      const size_t middle = begin + (end - begin) / 2;
      if (get_key(get_element(middle)) < key) {
        begin = middle + 1;
      } else {
        end = middle;
      }
    }
    return begin;
  }

  void push_back(const Element& element) {
    tail_.push_back(element);
    if (tail_.size() < 2 * min_tail_count) return;
    write_elements(stored_count_, std::span(tail_).first(min_tail_count));
    tail_.erase(tail_.begin(), tail_.begin() + min_tail_count);
    stored_count_ += min_tail_count;
  }
  void append_elements(const FileBackedVector& other, size_t first_position) {
    for (size_t position = first_position; position < other.size(); ++position)
      push_back(other.get_element(position));
  }
  void set_element(size_t position, const Element& element) {
    if (position < stored_count_) return write_elements(position, {&element, 1});
    tail_.at(position - stored_count_) = element;
  }
  void truncate_to(size_t count) {
    stored_count_ = std::min(stored_count_, count);
    tail_.resize(count - stored_count_);
  }

 private:
  static constexpr size_t min_tail_count = 4096;
  static constexpr size_t page_element_count = 64;

  void read_page(size_t position) const {
    page_.resize(std::min(page_element_count, stored_count_ - position));
    const Bytes content = read_file_range(*file_, position * sizeof(Element), page_.size() * sizeof(Element));
    std::memcpy(page_.data(), content.data(), content.size());
    page_position_ = position;
  }
  void write_elements(size_t position, std::span<const Element> elements) {
    // The open file outlives its name.
    if (!file_) {
      file_ = get_posix_file_system().open_file(TemporaryDirectory().get_path() / "elements",
                                                OpenMode::create_or_truncate);
    }
    file_->write_at(position * sizeof(Element), get_object_bytes(elements));
    page_.clear();
  }

  std::shared_ptr<File> file_;
  size_t stored_count_ = 0;
  std::vector<Element> tail_;  // The elements after those in file_.
  mutable size_t page_position_ = 0;
  mutable std::vector<Element> page_;
};

}  // namespace lemark
